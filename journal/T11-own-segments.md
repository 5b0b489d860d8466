# T11: a member lost entries that its own segment held

- **Found by:** a review (a model), and shown in the simulator.
- **Symptom:** A witness reopened its shard alone, and a block of its replica was corrupt. The status asked for a salvage of that block, although the server's segment had held its records.
- **Cause:** A member dropped its segments at once, and a repair or salvage read only those of other servers.
- **Fix:** A sole member keeps its segments until another member joins, and both read them. With a low disk it keeps them only while it knows of damage, since no delete shrinks a segment.
- **Cost:** That space, and `admin erase` waits for those segments as for a witness's.
- **Test:** `OwnSegmentRepairScenarioTest`.
