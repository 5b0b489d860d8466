# Write-ahead log: pre-written segments, one batch in flight, a nonce per start

Every acknowledgement waits for one sync, and recovery must tell a torn tail from lost data.

## Growing or pre-written files

1,000 sequential 4 KiB writes, each followed by `fdatasync`, on ext4 in a shared AMD EPYC VM. The two variants ran alternately, three times. Latencies are in microseconds.

| File | p50 | p99 |
|---|---|---|
| Growing | 351, 364, 352 | 527, 649, 503 |
| Filled with zeros and synced first | 169, 183, 172 | 291, 337, 456 |

Pre-writing halves the latency, so segments are filled in the background and then reused. Reuse needs no rename and no directory sync, because the order comes from the batch headers. The price is that recovery scans every segment.

## One batch in flight

Batch n+1 is written only after batch n is synced. The header of any later batch therefore proves that an unreadable one had been synced. Overlapping syncs would lose that proof; they were not tried. Batches are padded to 4 KiB so that a write never touches a synced page, which makes a lone small record cost a page of log.

## Stale batches

After recovery cuts the log at a bad batch, intact batches may lie behind it, and new batches reach their positions again. Options, compared by reasoning only:

- A checksum over the position and the disk id rejects recycled contents, but accepts exactly these batches.
- Zeroing the tail costs a rewrite of every segment at each start.
- Jumping the position forward was the first idea, and is wrong. The controllers detect a rolled-back disk by its position, and two quick restarts would lift it past the reported one.
- A random nonce per start, kept in the checkpoint, invalidates all earlier batches at once. This was chosen.

The nonce needs a checkpoint at every start, which solves a second problem. After a failed sync, Linux may keep pages that are readable and clean but not on the disk. Syncing the segment again does nothing for them, while flushing the replayed changes to new files does.

## Do the tests notice?

The model test passed 2,000 seeds at its first attempt, which says little about a test. Six faults were then put in on purpose:

| Fault | Seeds of 40 that fail |
|---|---|
| No sync of a batch | 40 |
| No final sync of a run | 40 |
| A truncation leaves the sequence of the batch in flight | 10 |
| No directory sync for a new segment | 2 |
| Slabs are reused during reads | 1 |
| A transfer page is logged before an earlier commit point | 0 |

The last one got a test of its own.
