# A repair could not prove itself complete while the property runs were rebuilt

- **Found by:** A reading of [the journal](overlapping-corrupt-blocks.md) by a model.
- **Symptom:** With overlapping corrupt blocks on all replicas, a shard needed a salvage although every change was intact.
- **Cause:** One corrupt block in any property run of a partition made all of them unusable until their rebuild. The rebuild waits for the repair of the ordinary runs, so the two waited for each other for good. The earlier entries said wrongly that a later attempt would succeed.
- **Fix:** The proof reads the damaged property runs. Every block has a checksum, so it fails only if it needs a corrupt one.
- **Test:** `RedundancyCheckTest.damagedPropertiesOfAnotherShardDoNotPreventTheProof`.

## What no proof can cover

A replica has no property runs after an upgrade from format 1, after an erasure on a full disk, and if a start finds a footer of one corrupt. One replica that has them suffices, since it repairs itself and then supplies the others.

If none has them, no check can be right for the files that exist. Take a log with a property that the index does not summarize, and a sequence `s` between two of its changes that no intact block holds.

1. In history A, `s` was a conflict, the start of an epoch or a change that has become obsolete. Every needed change is intact.
2. In history B, `s` updated that property without an entry, and lies in the corrupt blocks of all replicas. The log's state is lost.

The index, the reset tables and the intact blocks are the same in both: the update leaves no gap in the entry numbers, is not the log's last change, and alters no summarized key. A corrupt block may hold any bytes. That leaves each block's length and CRC in its directory, if that is intact. They cannot decide it either. A block in A has parts that nothing else records: obsolete changes, and for each log a bound on its previous sequence that depends on when this replica flushed. So has a block in B, namely the value. A CRC is linear, so four free bytes on either side produce any observed one.

A check that passes in A thus passes in B, and would serve an outdated property, such as a producer's position. So it must fail in both. The salvage keeps every collected change. `chunkIsRedundantWithoutPropertyRuns` is expected to fail.

| Option | Verdict, by reasoning |
|---|---|
| Rebuild from the collected changes, and compare | Compares the changes with themselves |
| A checksum of all properties in the index | An update would have to read the values that it replaces, which is the read that the summary avoids |
| The previous sequence that each block stores | Only an upper bound, and no transfer carries it |
| Account for every sequence in the damaged chunks | Passes the test, whose sequences are dense, but no shard with a conflict, a failover, a TTL or a compaction in that range |
| A hash of the sequences of each log's updates in the index | Needs no read, but more memory for every log and a new format, and is missing from exactly the upgraded data that lacks property runs |
