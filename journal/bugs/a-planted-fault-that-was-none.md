# A fault that the audit planted was sometimes none

**Found by** a run of `TestShortAudit`, in which "a newer answer passed over" was not found.

**Cause.** The plant made a read get epoch 13 while epoch 15 was open. That is a fault only if the node had already given figures for epoch 14, and the plant did not make sure of it. The read leaves 0.44 s after the close. In three records that node first streamed epoch 14 after 0.09 to 0.14 s, but other epochs took up to 0.51 s. With the streams delayed by 0.6 s each record was still clean, and the plant was missed in all three. The judge was right.

**Fix.** The plant adds two reads at fixed moments: the first gets epoch 14, and the second 13. Neither is too old to be the newest, so only the same rule of the judge can find it.

Other plants leant on timing too. These were found by reading, and none was seen to miss:

| Plants | They could miss if | Now |
| --- | --- | --- |
| A lighter replacement | A node was starting as epoch 13 opened, which excuses a lower count. One came up 0.34 s before. | Epoch 14, by which all are back |
| A whole region called short | A slow stop really left that region a node short in epoch 13. | The same |
| Two on receipts | The first receipt was an export's, or a late write's refusal. | The first that says `counted` |
| Three on HTTP 429 | A slow read overlapped a large one, which excuses it. | A read two epochs before any large one |

**Test.** `audit.TestShortAudit`. All plants of the four short plans were also judged on six kept records, with and without that delay, and none was missed.

**Cost.** None.
