# One contact in reach

**Found by** the simulator's random schedules: `shapes` 9130406.

**How it showed.** A node restarted at a new address inside a star, whose hub was among its saved contacts but was no seed. It joined only at the heal, 16 s later, and so missed an epoch.

**Cause.** A node that has heard from nobody says hello to three contacts a second, drawn at random, and to its seeds. Only the [reserve](../../docs/contributing/design.md#the-rate-limit-on-datagrams) pays for that, at 2.5 datagrams a second.

**Tried, and not kept.** Giving each contact its turn before any has another left 8 of 60 draws short, against 6 of 24. To try them all in time needs more hellos from every node that gets no reply, which is also how a mass start on starved hosts looks.

**Test.** `TestARestartedNodeFindsTheOneContactThatItReaches` is expected to fail.
