# Retries after a crash on a full disk

An outside check had found that retries of logged writes could get 400 after such a crash, in place of `duplicate`. The random test that was written for that found something worse, in 26 schedules of 600: a write that had missed the log and was lost in the crash was called a logged duplicate.

## The causes

- The table of feeders could reach the disk though an entry had not. A start checked only each feeder's last write against the log.
- If the full disk had cost the table, a start believed the marks in its rows. Those list the numbers of other rows too.
- Once a number may be lost, all up to it were refused, though the log still had their entries.

## The fix

The table already lists the numbers of every row that no peer has taken. A start now looks for each of those in the log, and treats a missing one as damage: its minute is flagged, and its retry is refused.
With no table, a mark's numbers count only if the log has their rows, or replicas show them. A number whose entry or row the start has seen is a duplicate, whatever was lost after it.

## Test

`own.TestAfterACrashOnAFullDiskLoggedWritesAreDuplicatesAndLostOnesAreNot` runs 600 schedules, and passed 6,000. It fails without any one of the three changes. The outside check was not run again.

## What is left

Only the process that found the loss remembers the numbers below it. After another restart their retries get 400.
