# Noticing a deleted write-ahead segment

**Problem.** Segment names carry no order, and a replay ends at the first position without a batch. If the newest segment was deleted after a crash, the rest looked like a complete log: the server trusted its disk, and `gemlog dump` omitted the entries and exited with 0. `stop-position` covers only a clean stop.

| Option | Verdict |
|---|---|
| Store the durable position in a file | A second sync for each batch. |
| Name the next segment in the last batch of the previous one | A batch does not know that it is the last, and an only segment has no predecessor. |
| One manifest file, replaced at each creation and deletion | Six maintenance threads would have to share it, and a full disk could not write it, just when deleting a segment is what frees space. |
| **One empty file for each segment** | Chosen. It needs no block and no lock, and costs one directory sync for each creation and deletion, on a maintenance thread. |

A listed segment that is missing counts as damage even if it was free, since nothing shows what it held. After a clean stop, `stop-position` decides instead. Directories of earlier releases get their entries at the first start.
