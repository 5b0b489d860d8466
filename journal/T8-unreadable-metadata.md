# T8: an unreadable sector of metadata failed every start

**Found by** a review of the storage code (a model).

**Symptom.** With a read error in the checkpoint or an index file, the server stopped at each start. With a checksum mismatch there, it started as a new disk.

**Cause.** The recovery caught only corrupt and missing data.

**Fix.** A failed read of an open file counts too, once three recoveries in a row have had one. Errors in opening or writing still stop the start. The identity is now kept with the other `damaged-` files, so removing the prefixes restores the directory.

**Cost.** A read error that outlasts the three attempts and then ends costs a new copy of the disk.

**Test.** `RecoveryTest.unreadableMetadataIsQuarantined`, `UnreadableSegmentTest.temporaryReadErrorInTheCheckpointKeepsTheDisk`.
