# Retries after a damaged log

An agent had 9 named writes that no peer had taken. It was killed, and its row's snapshot was damaged. The next process reported `log_damaged`, and then told the retries of all 9 that they were duplicates.

## The cause

The writes were in the row's snapshot, and their numbers in the table of feeders. Either file could outlast the other. The marks in later rows list every number too, so keepers could teach the same mistake to a process that had lost its table.

## The mend

- A close appends a checkpoint to the file that has the entries, so most damage costs nothing. Only a flood's rows, and ended rows that wait for a peer, are kept once.
- The table says where each feeder's last write is. If that is gone, the feeder is rebuilt from the rows and the keepers, and the retries count.
- Other numbers that the damaged row may have had pass for taken only if an entry shows them, or a mark in that row or before it. The rest are refused, like numbers that are too old to tell.
- A row of its own flags the minute as `incomplete`. Writing that showed that an uncounted period dropped its count of nodes with lost input, so the mark for too many undated writes had never had any effect either.

## What else was weighed

**Taking every doubtful retry** counts twice those in later rows that are intact.

**The numbers of each row, in the table,** would turn those refusals into exact replies. But the table would grow with a cut, by up to 1,024 feeders a minute, and it can be damaged as well.

**Checking only the last write** was built first. It passed 1,000 random cases, but their cuts all stayed within one minute. A damaged minute that is followed by an intact one needs the third rule.

**Searching for the next intact frame** after a damaged length can cost a checksum of megabytes at every offset. The reader only looks for a frame that ends with the file, which is enough to tell damage from a power cut.

## What real agents then showed

Fleets whose stopped agents had half their files spoiled found three more.

- A process that had lost its table knew only its latest entries, and ignored the keepers' older marks. Five retries counted twice. It now adds those marks' numbers.
- The newest file of memos left no gap in the numbers when it was damaged, so an older OTLP base passed for the latest, and 280 counted twice. Any damage now ends the memos' run, and so does a keeper's row that outweighs the log's.
- Refusing numbers raised the count by which two accounts of a feeder are ordered. The table then outranked a clean stop's mark, and its position was not taken.

A fourth needed no damage. A node came back on its own disk after a namesake had run, and skipped 304 lines: any later process cost it its positions. But one that stopped has marked all its feeders, so now only one that did not stop does.
The namesake's own doubt about its crashed predecessor now has that one's last epoch, by which the predecessor's log knows itself.

## What is left

A file that is cut short looks like a power cut, unless the table shows that a write is missing from it. An OTLP delta's memo is in another file than its write, so its repeat at first still passed for taken. To drop all memos would count others twice, so for ten minutes after any damage every repeat is rejected. Most of those did count once.

`own.TestAfterDamageNoRetryOfALostWriteIsADuplicateAndNoneCountsTwice` spoils or cuts a third of the files and sends every write again. It runs 600 seeds, and passed 10,000.

## The same without damage

On a starved host, one OTLP delta in about 50,000 timed out, got `OK` at its retry, and never counted. That run was not traced, but a test gives the same: a delta is remembered as it is read, and the node may stop counting before it is recorded.
The first reply says so, if anyone hears it. Such deltas are now remembered as rejected, through a stop too. To forget them would be simpler, but part of their growth may already be waiting for later epochs.
