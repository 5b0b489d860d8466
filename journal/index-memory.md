# 64 bytes per idle log, on every replica

## Heap

The table alone took up to 63 bytes per log, and the metadata of runs came on top. The figures are the growth of the live heap per log after a restart, at 200,000, 400,000 and 600,000 logs, with the budget of a 512 MiB machine and no tail cache.

| Change | No properties | Content type | Also ten producers |
|---|--:|--:|--:|
| None | 58 to 59 | 68 to 70 | 79 to 81 |
| Slots of 32 bytes instead of 40 | 46 | 55 to 57 | 66 to 68 |
| Footers of runs stay encoded | 45 to 46 | 53 to 55 | 61 to 62 |
| [Compact blocks](block-format.md), and the other changes up to 8bbe09d | 45 to 46 | 53 to 56 | 57 to 59 |

Both entry numbers share one word, and a second array holds their high bits once a shard needs them. A fuller table was not built: at 90%, a probe crosses several cache lines. The smaller slot was expected to suffice, but each pair of a run and a replica took about 350 bytes of objects.

Logs with a TTL or an expiry time still exceed the target, by their timer and any unique summary.

## Backups

Only a primary tested its capacity. A server that is a backup for many primaries, or that returns after an absence, could grow without limit.

| Option | Assessment |
|---|---|
| The backup refuses the record | Its shard stalls, also for existing logs |
| The backup leaves its shards | The load moves to servers that are probably as full |
| **The backup reports a full index, as it reports a full disk** | Primaries refuse only new logs. The excess is what they create while a report is under way. |

A learner is not covered by that, since the logs already exist. It refuses a page that would add a log or a summary once its index is a quarter beyond the capacity. Refusing every page would have kept such a server from ever rejoining a shard whose logs it already has.
