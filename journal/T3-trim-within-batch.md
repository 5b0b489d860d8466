# T3: trims within a batch freed no space

**Found by** an independent tester of storage (a model).

**Symptom.** Disks were full of logs of one batch each. After a trim of 90% of every log, appends were still refused until the next erasure.

**Cause.** The estimate of obsolete data read only directories, and counted a block only if every entry of its last change was trimmed.

**Fix.** `PartialTrimEstimator` samples blocks by offset, and measures what a rewrite would remove from a partly trimmed batch. Entry numbers alone are not enough: they show neither the sizes of the entries, nor that a rewrite has already removed them.

**Cost.** Each search reads up to 8 more blocks per run, or 200 on a low disk, and only at the start of trimmed logs.

**Test.** `FullDiskTest.trimsWithinBatchesFreeSpaceWithOneRewrite`.
