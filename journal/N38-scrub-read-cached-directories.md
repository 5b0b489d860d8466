# N38: the scrub missed a corrupt chunk directory

**Found by** an independent tester of storage (a model).

**Symptom.** A bit flipped on the device in a chunk's directory went unreported until the file's pages left the cache.

**Cause.** Scans read blocks with direct I/O, but directories through the page cache, which the first pass filled.

**Fix.** A scan reads directories with direct I/O too. The tester's script had stopped showing the bug only because compression moved a block to the offset that it damages.

**Cost.** One more small read from the device for each chunk of a merge or scrub.

**Test.** `ScrubberTest.readsBypassThePageCache`.
