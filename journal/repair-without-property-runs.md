# A repair could not prove itself complete while the property runs were rebuilt

- **Found by:** A reading of [the journal](overlapping-corrupt-blocks.md) by a model.
- **Symptom:** With overlapping corrupt blocks on all replicas, a shard needed a salvage although every change was intact.
- **Cause:** One corrupt block in any property run of a partition made all of them unusable until their rebuild. The rebuild waits for the repair of the ordinary runs, so the two waited for each other for good. The earlier entries said wrongly that a later attempt would succeed.
- **Fix:** The proof reads the damaged property runs. Every block has a checksum, so it fails only if it needs a corrupt one.
- **Test:** `RedundancyCheckTest.damagedPropertiesOfAnotherShardDoNotPreventTheProof`.

## What no proof can cover

A replica has no property runs after an upgrade from format 1, after an erasure on a full disk, and if a start finds a footer of one corrupt. One replica that has them suffices, since it repairs itself and then supplies the others.

If none has them, nothing outside the blocks records a property that the index does not summarize. An update without entries leaves no gap in the numbers, and sequences have gaps anyway. A shard whose corrupt blocks held such an update is then indistinguishable from one whose blocks held none, so the check must fail. The salvage keeps every collected change. `chunkIsRedundantWithoutPropertyRuns` is expected to fail.

| Option | Verdict, by reasoning |
|---|---|
| Rebuild from the collected changes, and compare | Compares the changes with themselves |
| A checksum of all properties in the index | An update would have to read the values that it replaces, which is the read that the summary avoids |
| The previous sequence that each block stores | Only an upper bound, and no transfer carries it |
