# A path that is a circle

**Found by** a fault test of stripes, run on many seeds.

**How it showed.** A stripe's root and a parent restarted just after the total. A watch that began 11 s after the close then ended without figures, in 4 fleets of 200, though the holders had them.

**Cause.** The new process got the outline from a node that the old one had given it to. A request followed the outline's path round that circle, and each node told the one before that the layer was coming. Such notices count for 6 s, and the holders were asked only after that.

**Fix.** A node also asks the holders once the path has promised a layer for a second and two round trips, and no figures are coming in. None of 400 fleets failed then.

**Test.** `TestAPathThatIsACircleSoonLeadsToTheHolders` in `series`.
