# T8: an unreadable sector of metadata failed every start

**Found by** a review of the storage code (a model).

**Symptom.** With a read error in the checkpoint or an index file, the server stopped at each start. With a checksum mismatch there, it started as a new disk.

**Cause.** The recovery caught only corrupt and missing data.

**Undone (GS3).** We gave up the disk after three failed attempts. An independent tester of that change (a model) failed reads for 100 ms, and a shard's only intact disks started as new ones. A start cannot tell how long an error will last, and a clear failure loses nothing, so that stays the behavior. The message now names the file.

**Test.** `RecoveryTest.unreadableMetadataFailsTheStartAndKeepsTheDisk`. A developer who had not written it (a model) found that it no longer checked the disk after the error had ended, and added that.
