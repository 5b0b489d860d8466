# K6: damaged metadata stayed hidden until a restart

**Found by** a review of the documented limits (a model).

**Symptom.** A flipped bit in the identity, the checkpoint, an index file or a run's footer went unnoticed while the server ran. The next start treated the disk as new, and an index merge halted the server. Such damage could collect on every replica, and one power cut then blocked the shards.

**Cause.** The scrub read only blocks and chunk directories.

**Fix.** Each pass first verifies the metadata on the device (`MetadataScrubber`), and rewrites what is damaged from memory. The index in memory is ahead of its files, so `IndexCompactor` copies a damaged replica's index when a memtable is frozen, and merges it once that checkpoint is durable. A later copy would make the replay skip changes.

A start that finds a damaged footer of a property run, which an independent tester of the tools (a model) showed, rebuilds those runs.

**Not changed.** Other damage that a start finds first still counts as the loss of that disk, whose files are kept. The identity's hash key and the checkpoint have no second copy on the disk.

**Cost.** Each pass reads the index files once more. A repair encodes one replica's index on the event loop.

**Tests.** `ScrubberTest.restoresMetadataBeforeARestartNeedsIt`, `mergeReplacesADamagedIndexWhileAppendsContinue`; `PropertyRunsTest.startRebuildsARunWhoseFooterIsDamaged`.
