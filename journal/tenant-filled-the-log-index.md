# One tenant could fill the log index for everybody

- **Found by:** An independent tester of promises (a model).
- **Symptom:** A token whose prefix had no quota created logs until no tenant could create one.
- **Cause:** Quotas are opt-in, and the index treated all names alike.
- **Fix:** A sixteenth beyond the capacity is shared by dynamic thresholds, as the buffer of a network switch is: a prefix may use no more than stays free. The server does not know at which depth a tenant's prefix ends, so each of the first four segments is limited, each to half of the one before. `t/large/` thus stops before `t/` does. A new level of `IndexSpace` ends all use of the reserve, which bounds it across restarts and many primaries.
- **Tests:** `SharedLogIndexScenarioTest` and `PrefixReserveTest`.

| Option | Verdict, by reasoning |
|---|---|
| A default quota for each granted prefix | Every prefix would have to be measured and reported, at 32 bytes a log |
| Count the logs of each prefix in the index | It has no names, so a start could not recount |
| Sample the names, and refuse the largest prefix | `t/large/` and `large/a/` look alike, and a tenant can spread over many prefixes |
| A share for each shard | Resists chosen hashes, but leaves a tenant one or two logs in a shard |
| A share of each primary server | Chosen |

## Limits and cost

- The reserve gives the operator time, and is no quota. After one tenant has filled an index of 150,000 logs, the next can create about 780 for each server, and fewer with a content type or a TTL, which are charged at their most.
- The counts are in memory, so each restart gives the large tenant another share.
- In a large cluster, a tenant that chooses names whose shards share one server could spend that server's reserve through many primaries. [That is fixed](chosen-names-spent-the-index-reserve.md).
- A prefix without a final `/` lets its tenant make many first segments.
- The tenant that fills the index now gets up to a 32nd more before its refusal. `IndexCapacityScenarioTest.deleteSucceedsBehindManyRefusedCreations` had assumed that the first refusal is final on every primary, and now uses up that share first.
- Below the capacity, a write costs one more test of an empty map.
