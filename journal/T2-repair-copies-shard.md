# T2: the repair of one byte stored most of a shard again

**Found by** an independent tester of storage (a model).

**Symptom.** After a catch-up, one flipped byte made a repair write 267 MiB, which exhausted the disk and removed the server.

**Cause.** A repair stored every change in the chunk's range of keys and sequences. A chunk that a transfer wrote spans nearly all sequences, and the first chunk of a section has no lower key.

**Fix.** `MissingChangeSearch` removes from each page the changes that another intact chunk holds. A lower key alone is not enough: a few live writes in the transfer's last memtable make a chunk span nearly all keys too. `PartialRepair`, which combines several replicas and segments, at first lacked this step, and doubled the runs of a simulated shard.

**Cost.** One more local read of the range. The repair still reads or fetches the whole range.

**Test.** `RepairSpaceScenarioTest`.
