# A sum for each root

This is a design, and is not built. It changes the limits' messages and the saved ledger.

## The problem

An account has one booked sum, and copies are merged by the higher. So whenever two roots add to it, the lesser addition is lost. Everything else in the ledger is there to keep that from happening: only a majority's root books, only when it is current, and a minority's root holds its use on one disk. Two faults get past those rules.

- Two roots are each a majority's, as over links so slow that neither hears of the other in time.
- A minority's root loses its disk, and the key was also used on the other side.

## The design

An account has a `base`, and a few sums that each belong to one root's process. A key's use is their total. Only its own root raises a sum, so merging each by the higher figure loses nothing, and any root may book at any time. `least`, `mayBook` and the use that a minority's root holds all go.

To keep accounts small, a root that has had the whole fleet for several rounds adds ended sums to the base, and raises the account's `generation`. The higher generation wins a merge. It carries the list of sums that it has taken in, with their figures, for an hour, so a side that returns with more of one adds only the difference.

A posting would grow by about 6 bytes for each sum, and most accounts would have one. In a mixed fleet an old root's booked sum is the base. A rollback must find the total in the old place, so the sums go into a second record of the saved file.

## A period's start

A quota's subject names its period by its end alone. So when `per` changes from a day to an hour in the day's last hour, the day's use counts against the hour. The same change should add the period's start, with zero for "any", which is what old postings have.

Moving the ends apart by a few seconds would need no new field. But every daily quota would then be refilled by an upgrade on a Sunday or a month's last day, and old and new nodes would count apart.
