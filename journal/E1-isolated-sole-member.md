# E1: an isolated server became the sole member

- **Found by:** a developer, and an independent tester of the core (both models).
- **Symptom:** A server that reached the controllers but no peer kept up to all of its shards on one copy, while healthy servers ran. Losing its disk then lost acknowledged appends. Triggers were a rejecting firewall, an outage of all links or of the leader, a restart without UDP, and a third server that was down.
- **Cause:** Only a shorter timeout let the larger side win the compare-and-set. After a commit on one copy, nothing can reverse the result.
- **Fix:**
  - `SoleMemberGuard`: the leader delays a proposal to continue alone by 10 s while two other usable servers report, one of them with a copy. It rejects it meanwhile, so that a server whose links recover can propose again.
  - Without a recent reply to a probe, a server becomes the only member only once all its peers have failed. Otherwise it would pass the guard by naming witnesses that it cannot reach.
  - A recovery does not defer to a failed server.
  - `Connectivity`: between two remaining servers, the one without any TCP response since the fault waits a quarter longer. A refusal by a killed server's host is such a response.
- **Cost:** If both peers of a server lose power together, it continues alone after about 2 s instead of 1.5 s. If all links between servers fail, shards wait 10 s longer.
- **Limits:** After that wait, any server may continue alone, since the controllers see the same as when it is the only one that works. If two servers remain and the third machine was already unreachable, either may win.
- **Tests:** `SoleMemberScenarioTest`, `IsolatedServerScenarioTest`. `TwoServerScenarioTest` shows that a new leader delays nothing in a cluster of two (I4).
