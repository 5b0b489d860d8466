# Each version searched all slots of its log

**Found by** the [limit sweep](limit-sweep.md), once it had a probe for the 10,000 versions of a log. Storing them took about 5 minutes on a busy machine. In a profile, `SnapshotSlots.findFreeIndex` took 69% of the primary's loop, where it delays the saves of other logs.

**Cause.** The search for the lowest free [slot](snapshots.md) began at 0, and hashed the name of each. That is 50 million lookups for a full log.

**Fix.** A primary remembers where the search ended for its latest 16 logs with 64 slots or more, and each delete of a slot lowers that. The result is the same slot as before.

| Option, by reasoning | Why not |
|---|---|
| A binary search for a free slot after a used one | It skips holes, so a log that discards its oldest version would use ever more slots |
| The indexes in the catalog's rows | Parsing 10,000 rows costs as much as the lookups |

A discard at a random position can still cost one search to the end.

**Test.** `SnapshotSlotsTest.lookupsGrowLinearlyWithTheVersionsOfALog`.
