# D1 to D4, D7: staggered power cuts, `min-replicas` and sealed shards

**Found by** independent testers (models), on release 0.1.0. [Witnesses](witnesses.md) and [fenced recovery](fenced-recovery.md) give the causes, fixes and costs. Each case was run again on real processes.

| Row | Bug | Rerun | Test |
|---|---|---|---|
| D1 | A sole member acknowledged although other servers ran | Staggered cut: none of 2,259 appends lost, nothing sealed. The single-disk script passes. | `StaggeredPowerCutScenarioTest` |
| D2 | `min-replicas` was checked only at admission | The last server acknowledges by default, and not with `min-replicas=2` | `MinReplicasScenarioTest` |
| D3 | A salvage hid a removed replica's tail | Two staggered cuts with `min-replicas=2`: none of 3,327 appends lost | `SalvageScenarioTest` |
| D4 | A sealed log looked complete | Read, follow and append fail, HTTP returns 423, and after `accept-loss` the next number is 10^12 + 1 | `SealedLogScenarioTest` |
| D7 | A shard with two members waited for a stopped one | All 60 logs resume without a command, with all 2,468 appends | `StaggeredPowerCutScenarioTest` |
