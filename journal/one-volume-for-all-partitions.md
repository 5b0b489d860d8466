# Appends exhausted the disk of a server with partitions

- **Found by:** an independent tester of the core (a model).
- **Symptom:** Appends to one partition filled the disk until another was *exhausted*. Its shards stayed on two copies, and deletes freed nothing.
- **Cause:** Each partition kept free only the size of its own largest run, on a volume that all share.
- **Fix:** The partitions publish their demands in one `SpaceLedger`. Each leaves free the largest run of any, and the flushes of all. A merge starts only if it fits beside the running merges of its siblings.
- **Rejected:** Keeping free the *sum* of the largest runs, which needs no coordination of merges. With many partitions that is most of the stored data, so a disk of the previous release that is 60% full could be exhausted by the upgrade (by estimate).
- **Cost:** Partitions whose runs are small refuse appends earlier. Two merges that start in the same instant can both pass the test; the one that runs out of space is abandoned and repeated, as before.
- **Test:** `SharedVolumeScenarioTest`. On real processes, appends resumed 15 s after the deletes, with three members throughout.
