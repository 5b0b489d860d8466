# T1: a corrupt block was not repaired from a witness

**Found by** an independent tester of storage (a model).

**Symptom.** One member was removed, a second lost its disk, and the third had a corrupt block. Reads failed and the shard gained no member, although the removed member and the witness together had every entry.

**Cause.** A repair asked only for replicas that had committed the whole chunk.

**Fix.** If none has, it fetches the inventories of the shard's servers, and copies the chunk from replicas and segments that cover its sequences without a gap. A removed member rarely knows that its last records committed. They count up to any known commit in the epoch of its tail.

**Cost.** Two messages. The repair reads all records of a segment within the chunk's sequences.

**Test.** `WitnessRepairScenarioTest`.
