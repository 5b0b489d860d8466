# Snapshots, versions and retention

## Problem

A log could be replayed or trimmed, and nothing between. A Yjs document of 260,000 edits took 6.4 to 6.7 s to open with its history, and compaction lost that history, along with the entries that an indexer had not read. There was no version history and no retention.

A snapshot has to be in its log's shard at any shard count, end with the log, and pass through catch-up, witnesses, repair, salvage, erasure and backups. Each of those is a path on which a new kind of stored data could be forgotten.

## Where the bytes go

None of the rejected options was built.

| Option | Verdict |
|---|---|
| A new kind of change, with its own files | Seven copy loops, the merge and the eraser would each need it. |
| An entry of the log itself | It takes an entry number, reaches every subscriber, and cannot be removed from the middle. |
| A property | A log has 4.5 MiB of them, as text, and a producer's append loads all. |
| One hidden log for all versions | A discarded version in its middle could not be erased. |
| One hidden log, a *slot*, per snapshot | Chosen. Storage treats it as any log. The lowest free slot is reused, so a log whose snapshot is replaced for years has two. |

The unconfirmed logs of a salvage find their shard by searching for a name with the right hash, which holds for one shard count. A slot's name starts with a control character, which no client can use, and the hash function gives it the upper 32 bits of its log's hash. The first plan was the whole hash. Storage is right with equal hashes, but sorts such ties by a slow path, and a load of the log's properties would have stepped through the slot's changes.

## Where the catalog goes

| Option | Verdict |
|---|---|
| In each slot | A delete or an expiry must find all slots without reading the disk, and a lookup by name would scan. |
| A hidden catalog log | The save path never sees it. But a write then needs two logs' properties in a cache that promises one, a backup reads log and catalog at different instants, and a catalog could outlive its log. |
| Properties of the log | Chosen. A delete removes them, a recreated log has none, and a backup reads them with the trim point. Clients cannot write their prefix. |

## One record, several logs

A delete as two records, the log's and then the slots', leaves bytes that nothing erases if the primary fails between them. The other order loses versions of a log that still exists. A new primary cannot finish the job reliably, since it may fail too, and the trace is then gone. So a record carries the slots' changes beside the log's, with one sequence. Storage already had equal sequences in different logs, from salvages. The list costs a record no heap, because it fills padding, and no byte on the wire, because its flag shares the receipt's.

A salvage that cannot confirm such a record stores the snapshot with the log's other unconfirmed changes.

## Who may replace history

The first rule was "a higher unnamed snapshot replaces the lower". With it, a token with `append` alone destroys a trimmed log: it replaces the only copy of the trimmed entries with garbage. The snapshot that a trim may rely on therefore stays beside the latest.

Taking any snapshot from a token with `manage` as confirmed would need no parameter. But such a provider may have opened from an editor's wrong snapshot, and would launder it. Confirmation is explicit, and `compact()` reads only confirmed content.

A Yjs log has no snapshot until it is long, and any name. Recognizing its entries by their framing had already mistaken other programs for the stock provider. Publishing a snapshot of every new document costs two slots each, and leaves a window. The provider instead sets a property in the record of its first edit.

## Retention

It reuses the timers and the slow scan of expiry, and the search by time. A trim in each append would double the records of a busy log, so a check runs at most twice a second. The exact time of the next trim by age needs a read of the first retained entry, which can have 10 MiB, so a log with entries is checked every 32nd of its limit instead.

## Checks

`SnapshotUser` compares a log with a model after each write, in every simulator seed and in `gemlog verify`. `SnapshotScenarioTest` searches the disks for the bytes of a removed snapshot.
