# Isolated servers stayed targets when most servers had failed

- **Found by:** a developer (a model).
- **Symptom:** With two of five servers cut off from their peers and a third dead, shards stayed on one member and a witness.
- **Cause:** A server that reaches only a minority of its peers reports none of them, since it may be at fault itself. The isolated servers kept reporting to the controllers, so placement kept them as targets.
- **Fix:** A server that reaches no peer reports itself. The leader counts it as `slow:silence` once two other running servers have made no such report for 5 s, and its replicas move after `repair-delay`. An earlier leader takes it for the report of one peer.
- **Rejected:** Letting a minority report its peers would make both sides of a partition evict each other.
- **Limit:** In a partition whose sides all have several servers, a shard on a smaller or equal side keeps its witnesses in place of members until the partition ends.
- **Tests:** `NoisyClusterScenarioTest.twoConnectedServersOfFiveBecomeMembersOfEveryShard`. `lastRunningServerNeverCountsAsSlow` and `noServerCountsAsSlowWhileAllAreIsolated` cover the cases that must not change.
