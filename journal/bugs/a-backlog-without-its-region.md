# A backlog lost its region's name

The check that opened this round found it. A region's only node was down, and then took its backlog as dated writes. `region="iad"` gave nothing, and `region!="iad"` gave 6,018 for 18.

Only a row that counted a node had its region's name. The reader showed the region's id in its place, and matched on that.

Every row with readings has the name now, which costs its length. For rows that were stored without one the reader asks its roster, and if that does not know it either, a `region` matcher is refused.
`faults.TestADatedWriteKeepsItsRegionsName` shows it.
