# Names that the survivors had

**Found by** the simulator, on other seeds of a test in which 54 of 60 nodes stop. In 5 of 60 fleets a list of missing nodes lacked up to eight of them, and said that it was short.

**The cause.** No name was lost. In a mass stop they go to whoever stays, and as a rule the asker had them itself. But it asked only the nodes at the far watchers' places, and the ways there led through nodes that had gone.

**The fix.** If more of a region's nodes have departed than are left, the asker also looks at its own names, and asks the contacts that it has last heard of. No list was short in 200 fleets.

**Tests.** `TestDepartedNodesAreNamedWhenNineInTenStop`.

**Cost.** Up to eleven more asks for each such region.
