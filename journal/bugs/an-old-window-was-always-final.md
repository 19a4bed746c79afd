# Any read of an old window was final

The design review that opened this round found it. A region that was cut off read 0 of 288 writes in a window of nine days before, and `final`.

No row can be added after eight days, so age overrode all that a read lacked, even the slices whose keepers it had not reached.

Age now ends only the debts of nodes, and only if all slices match and real keepers are within reach. `faults.TestStandInsForKeepersProveNothing` shows it.
Its first run also showed slices that [never matched](../final-from-evidence.md#wrong-guesses) in a healthy fleet.
