# A list behind dead contacts

**Found by** other seeds of `TestMissingSitesAreNamed`. With 45 of 120 sites dead, 2 of 12 lists lacked a site whose names a running neighbour had. They said `truncated`.

A question is routed through contacts, and a contact seems live until it has been tried. A log of the hops showed each dead one costing 0.6 to 2.4 s, where a list has 6 s in all.

| Mend | Short lists |
| --- | --- |
| Remember the peers that have let a hop lapse | 4 of 24. Each node on the way still has to find out once. |
| **Avoid the sites that the latest total lists as absent** | 0 of 40 |

A total lists at most 32, so a larger outage can still leave a list truncated.
