# An export omitted acknowledged revocations and quotas

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The backup host reached no controller, and its one bootstrap server was cut off. The backup had the later entries, and not the later rules.
- **Cause:** The rules came from the highest view of the seeds and the controllers, however old.
- **Fix:** `CurrentRules` asks the controllers and every member for their view's index, and fetches the highest. It needs most controllers, or most members of every shard, and otherwise fails at its timeout.
- **Rejected:** Asking the leader would end exports during an outage of the controllers, when a backup is most valuable.
- **Cost:** A listing of the rules opens a connection to each member, and takes 3 s if one is silent. It still misses a rule that no member and no reachable controller has, whose acknowledgment names those servers as unconfirmed.
- **Test:** `RuleListingScenarioTest`.
