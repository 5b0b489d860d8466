# N20: a server whose TCP failed stayed primary

- **Found by:** an independent tester of the core (a model).
- **Symptom:** With TCP or only large packets dropped, its shards failed appends until the fault ended.
- **Cause:** Backups judged the primary by heartbeats, which are small datagrams. Probes ran only on connected links in use.
- **Fix:** Every watched peer is probed, and a probe without a link counts as delay. Unanswered for `sole-stall-timeout`, it makes the peer failed. The first probe of a link exceeds a jumbo frame, so the server stays out.
- **Cost:** Ten probes a second in each direction of an idle link.
- **Test:** `PartialFailureScenarioTest`.
