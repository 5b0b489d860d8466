# HC4: a disk that returned after a salvage was erased

**Found by** an independent tester of histories (a model).

**Symptom.** A server was declared lost, and returned intact after a salvage. It dropped the last copy of 20 entries, and the status reported nothing.

**Cause.** The salvage recorded a witness's tail as what it had inherited, although it had a gap below that. Only commits beyond the recorded tail count as left out.

**Fix.** A salvage records only the part that certainly has no gap: the salvaging replica, up to the first block that it removes. A server with a later commit keeps and reports it until `accept-loss`, unless its process saw that the salvage had to wait for its disk.

**Failed attempt.** The lower tail at first also kept those replicas from supplying a repair of the sealed shard. They may again, if they took part or end in the tail's epoch.

**Cost.** A server that was declared lost can be reported although the salvage has its entries from a segment. Listing the gaps would be exact, but the configuration has no field for them.

**Test.** `DiskAfterSalvageScenarioTest`.
