# What makes a window final

A window was final if nothing was owed, and it owed what the better of its two views owed. So live answers that counted every node made a minute final.
But they lack dated writes and nodes that have aged out, and they say nothing of a slice in which only the processes' rows have a metric. Seven bugs came of that.

The rule is now in `internal/protocol/past/final.go`. Only the processes' own rows close a minute: they must cover every id, and each slice and region that was read must hold just what slice 0 says was sent.

## Options

| Option | Outcome |
| --- | --- |
| Let the live view owe whatever the rows lack | Not built. Rows take half a minute to rise, so every new minute of a healthy fleet would say `owed`. The reader adds that debt once the minute has had its time. |
| Make a minute final as soon as its rows cover every id | Not built. A dated write is in a row of its own, which no node owes, and could come a beat later. The wait of one or two minutes stays, but it only ever delays `final`. |
| Have windows without `end` wait for rows too | Not built. One that ends with a new epoch would not be final for up to a minute, though its ends never heal anyway. |
| **Have live answers say that a node took a dated write** | One flag in a summary's head, sent only when set. A calm window without `end` is final at its deadline unless the flag is set. An earlier release drops the flag, so a mixed fleet has the old fault in such windows. |
| Never let age end a debt | Not built. After seven days nobody can forget a node, so its windows would never be final. Age now counts only if the slices match and the keepers are within reach. |

## Cost

A calm window with `end` is final 60 s after its minute, and was after 15 s. A minute whose rows were lost, though live answers counted all its nodes, is now owed for eight days.
A reader whose keepers lack rows reads the window a second time.

## Wrong guesses

- Counts were first taken from the rows whenever each view had something that the other lacked. A test showed a sum of 23 from the live answers beside 22 node-epochs. The rows' counts are now taken only where the live ones would hide a shortfall.
- A rolled-up hour took its accounts from a later sum whenever the counts differed. Each slice chose for itself, so after a restart of all they never matched. They now choose by what they hold.
- The first tests of a row that stays behind passed on the old code, because the row had left within 1.2 s of the close.

## What is left

A row adds up a minute, and a live answer adds up the fleet, so neither can be taken out of the other. If a disk with counted writes is lost, and the minute also has writes that no answer has, a series gets only [the larger of the two sums](bugs/a-label-that-lost-to-a-live-answer.md). The window says so.
To get both, a row would have to keep apart what the final answer counted, which its node often cannot know.

No row of e10c37fd says when its fleet was founded. A window that begins before that turns final only after eight days, as `TestNoEpochIsAwaitedFromBeforeAFleetThatBeganOnE10c37fd` shows.
Its rows are those of a whole fleet that restarts, and whose rows of the outage are still to come. Upgraded founders could each add the missing word from the roster. That was not built: it fails once any founder has gone, and helps only a fleet that is under eight days old.
