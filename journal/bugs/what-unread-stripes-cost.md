# What unread stripes cost

**Found by** the review of 78fb152: a test's limit on the bytes of unread layers had gone from twice their size to 7.5 times.

**Cause.** Three holders each fetch a layer for history. These are the bytes that 40 simulated nodes sent of layers, as a multiple of the layers' size.

| Layers | No loss | 10% loss |
| --- | --: | --: |
| 62 KB in one stripe, three epochs | 3.1 | 3.7 to 4.4 |
| 2.4 KB in several stripes, one epoch | 3.3 | 5.7 |

What is above three copies and their repeats is parity, and second copies of short messages.

**Not fixed.** Twice the size cannot be met with three holders. Even if the root were one of them, two copies at 10% loss take 2.2.
Without parity the copies would take about 3.5, but most would need a further round trip, during which the root alone has the figures. We kept the safer copies.

**Test.** `TestUnreadLayersCostAtMostTwiceTheirSize` in `lab/faults` is expected to fail.
