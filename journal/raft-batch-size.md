# A batch of Raft entries could exceed a frame

**Found by** an independent tester of the core (a model), by reading.

**Symptom.** Not seen on real processes. A lagging follower could be sent up to 1,000 entries of 1 MiB in one message.

**Cause.** MicroRaft limits a batch only by its number of entries.

**Fix.** The codec sends the first 4 MiB of entries, and at least one.

**Cost.** None.

**Tests.** `RaftMessageCodecTest`.
