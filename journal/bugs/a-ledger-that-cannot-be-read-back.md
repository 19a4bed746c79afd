# A ledger that cannot be read back

**Found by** a fuzz test of the ledger.

**How it showed.** Once [totals from a faulty peer](totals-from-a-faulty-peer.md) were refused, a fuzz target was written for the ledger itself. It gives a ledger rows that are well formed and odd, lets an hour pass, and reads the saved state back after every epoch. Most seeds failed. An agent in that state would not have opened its own file, and its peers would have refused its ledger.

**Cause.** The reader bounded each field, and the ledger then worked on the fields until one left its bound.

- A date of 2^63 - 1 became negative at the next fall.
- Epochs travel as differences, each under 2^32. Their sum could pass that, and became the first difference when the earlier ones were dropped.
- A peak from the future was followed by one from the present, whose difference was negative. A clock that was ahead can do that too.
- The starts that have cancelled a stop could pass their bound.

**Fix.** Each field is kept within its bound where it is read or made. No format changes.

**Tests.** `FuzzABuggyPeersLedger` showed all four, and `roster.FuzzABuggyPeersFloors` has taken its place. Others cover the rest of the kind, and their seeds run with the ordinary tests:

| Test | It sends |
| --- | --- |
| `FuzzBuggyPeers`, in `node` | Totals, revisions, outlines, layers, offers, hand-overs, ledgers and replies with history, whose digests fit and whose fields are odd. Mutation cannot reach these. It then reads windows, regions, traces and the saved state. |
| `FuzzAPeersSummary` and `FuzzAPeersTotal`, in `render` | Any summary that decodes, through merges, revisions and windows to JSON |
| `buggy_peer_test.go`, in `cmd/peerstat` | The two messages that stopped a real agent |
