# T9: the scrub missed a file that another process had deleted

**Found by** a review of the storage code (a model).

**Symptom.** The server kept reading the open file, and its next start gave up the whole disk.

**Cause.** The scrub read through open descriptors, and never listed the directory.

**Fix.** It lists the directory, and has missing runs, index files and segments rewritten. It also no longer reports the damage of a dropped replica, which it logged as an error after each salvage.

**Cost.** One listing in each pass. A restart before the next pass still loses the disk.

**Test.** `ScrubberTest.replacesFilesThatWereUnlinkedWhileOpen`.
