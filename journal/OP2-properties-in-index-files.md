# OP2: erasure left properties in index files

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After an upgrade, `admin erase` succeeded, and a deleted log's property was still in an index file of every server.

**Cause.** Index files of format 1 hold all properties, and later ones those of the summary. A pass did not rewrite them.

**Fix.** A pass also merges the index files, and waits for the deletion of the old ones.

**Cost.** Each pass rewrites the index, and waits if the disk has no room for that.

**Test.** `EraserTest.deletedPropertyLeavesTheIndexFiles`.
