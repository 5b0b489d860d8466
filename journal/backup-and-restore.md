# Backup and restore

## Problem

Replication copies a mistaken delete to every replica. A backup must come from a running cluster, cost little when few logs have changed, and need no memory per log. A restore must keep entry numbers, because applications store them, and that includes the last number of a deleted name.

## Options

Only the chosen design was built; the others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Source | Copy data directories: three copies of everything, tied to the disk format and the shard count. Read the catch-up stream: it finds changes without listing every name, but exposes a peer protocol to clients. | The client protocol, which already handles failover, TLS and tokens |
| What is new | A map of every log's last number in memory | A merge join of each shard's listing with the previous index. Both are in hash order. |
| Increments | One file per export. A restore then either replays entries that were later deleted, or merges an unbounded number of files. | One growing data file per shard, and a complete index per snapshot that points into it |
| Keeping numbers | Append placeholders and trim them, which takes time proportional to the trim point and loses timestamps | An `Import` write with a first number and a timestamp |

`Import` becomes an ordinary append record. Storage already accepted a log that starts above 1, since a transfer omits trimmed entries, so neither the disk format nor replication changed. Trim points, empty logs and deleted names all reduce to an import, followed by a property update or a delete. An import can skip numbers only in a log that was never written, so even an administrator cannot overwrite an entry or leave a gap.

## Traps

- A read of entries restarts a log's TTL. An export that asked every log for its new entries would keep all of them alive for as long as backups ran. It reads the state first, at the cost of a second request for a changed log.
- A trim can overtake the export between two pages. The copy then adopts the later state. Adopting the state of every page instead would let a fast writer prolong the export without limit.
- Properties are restored last, because `closed` would reject the entries.
- A listing hid deleted logs, whose names would have restarted at 1. `ListLogs` has a flag for them.

## Measurements

One run each: 200,000 logs, 1,000,000 skewed entries of 256 bytes, 120 shards, two clusters of three servers. Everything ran on 14 cores of a shared 32-core VM at a load average of about 35, with `-Xmx256m` for the command. The times include JVM startup.

| Command | Time |
|---|---|
| First export: 259 MiB of data and 5.2 MiB of index | 16.2 s |
| Export with no change | 4.5 s |
| Verify the files | 2.1 s |
| Restore | 8.6 s |
| Compare with the restored cluster | 8.1 s |

The export has only 256 logs in flight, which bounds its memory when entries have 1 MiB, and is the likely reason that it is slower than the restore. It was not profiled.

An export was killed with SIGKILL after 45 MiB. The next one, during which a server was killed, completed and compared equal to the restored cluster. Power loss was not tested; the order of syncs is in `BackupDirectory`.

## Independent check

A model that wrote none of the code found one fault, by reading. The export assumed that only a log's last entry number can go backwards. A sealed shard that has lost a trim lowers the first, and the snapshot then claimed entries that no extent held. The export now refuses. Copying the log again would also work, but would make the state with lost writes the latest snapshot.

A random test on real processes, which is not in the suite, found nothing else. Eight seeds compared 304 snapshots and 16 restores with a reference model, across 7,000 appends, trims, deletes and property updates, 70 failed exports and 305 write attempts between two pages of a log. A wrong guess was that compaction drops the name of a deleted log without entries: its last reset is always kept.

An export cannot tell that a cluster has reused entry numbers. Comparing the last exported entry of each grown log would reread that log's last extent, since the index holds only its start, and would miss a log that ends at the same number. It was not built.

## What remains

An HTTP offset was at first only an entry number, and the restored cluster answered an old offset with 200 and the same ETag. The unused first half of an offset now carries a checksum of the cluster id. Plain numbers are accepted as offsets too, and stay unprotected.
