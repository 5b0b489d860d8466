# JC1: a listing timed out on expired logs

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After 30,000 logs had expired following a restart, `gemlog list --limit 10` timed out. In the simulator, so did any listing while logs kept expiring.
- **Cause:** The primary deleted the expired names of one page and refused it. The client asked for four names, and backed off to 500 ms. Under steady expiry, every retry met further expired names.
- **Fix:** The query waits for the deletions to commit, and answers with the surviving names. If none survives, it scans again with eight times the page. Waiting pages have a limit for each server, and are refused once their shard stalls.
- **Tests:** `ExpiredListingScenarioTest`.
