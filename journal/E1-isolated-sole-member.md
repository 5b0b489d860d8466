# E1: an isolated server became the sole member

- **Found by:** a developer, and an independent tester of the core (both models).
- **Symptom:** A server that reached the controllers but no peer kept up to all of its shards on one copy, while healthy servers ran. Losing its disk then lost acknowledged appends. Triggers were a rejecting firewall, an outage of all links or of the leader, a restart without UDP, and a third server that was down.
- **Cause:** Only a shorter timeout let the larger side win the compare-and-set. After a commit on one copy, nothing can reverse the result.
- **Fix:**
  - `SoleMemberGuard`: the leader delays a proposal to continue alone for as long as two other usable servers report, one of them with a copy. A draining or low-disk server is usable while it is a running member ([FL2](FL2-guard-waited-for-full-disks.md)). After an interruption of the proposer's own reports, the leader first waits 4 s for the others to reconnect. It rejects it meanwhile, so that a server whose links recover can propose again.
  - Without a recent reply to a probe, a server becomes the only member, or replaces a witness as the only member, only once all its peers have failed. Otherwise it would pass the guard by naming witnesses that it cannot reach.
  - A recovery does not defer to a failed server.
  - `Connectivity`: between two remaining servers, the one without any TCP response since the fault waits a quarter longer. A refusal by a killed server's host is such a response.
  - Replies to probes replace heartbeats that have been missing for 5 s.
- **Failed attempts:**
  - The delay first ended after 10 s. A longer outage of all links then left shards on a server whose links stayed down: on real processes, 75 of 100 appends had one copy, against 0 now. The controllers cannot tell that outage from a permanent one, so only waiting keeps the copies.
  - With the unlimited delay alone, a firewall that dropped all UDP stopped shards for good in the simulator. Before, it had left every shard on one copy. Now all have three.
  - An isolated sole member kept naming witnesses that it could not reach, so that no other server could prove a recovery.
  - Holding a proposal until its proposer had reported again blocked a last server whose reports were lost.
- **Cost:** If both peers of a server lose power together, it continues alone after about 2 s instead of 1.5 s. While three or more servers report and no two reach each other, their shards serve nothing. So does a shard whose only complete replica is isolated, while one of its witnesses and another server report.
- **Limits:** If only two usable servers remain, or no other server with a copy runs, a server continues alone. Of two, either may win if the third machine was already unreachable.
- **Tests:** `SoleMemberScenarioTest`, `IsolatedServerScenarioTest`. `TwoServerScenarioTest` shows that a new leader delays nothing in a cluster of two (I4).

## Why the wait has no limit

Two promises conflict here: that a log accepts appends while one of its servers runs, and that an acknowledged append has three copies while spare servers run. Let all links between servers be down at time T, with every server reaching the controllers. In one history they stay down. In the other, all links but those of server A recover just after T, and A's disk then fails. Every node has received the same messages by T. If A has acknowledged alone by then, the second history loses that append with one disk. That holds for any T and any choice of A, so no timeout keeps both promises. Only relaying the records through the controllers would, which puts them on the data path. The shard therefore waits, and an operator can end the wait by stopping servers.
