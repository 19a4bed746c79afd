# For half of all names, a forgotten machine was awaited again

A tester of the operator's tools found it. A machine crashed, was forgotten and was replaced under its name. When the replacement restarted on a copy of its folder, it reported `name_reused`, and minutes were owed from then on.

`forget` files its write-off under the roster's id, which lacks the last bit. A process looked for its name's rows by the whole id, so one with an odd id missed it. It now ignores that bit, at no cost.
`faults.TestAForgottenProcessIsNotAwaitedAgainAfterItsSuccessorMoves` shows it.
