# A tenant that chose its names could spend one server's index reserve

- **Found by:** The author of [the reserve](tenant-filled-the-log-index.md) (a model), by reading.
- **Symptom:** Among twelve simulated servers, a tenant created only logs that one server stores. Other tenants then could create none in that server's shards.
- **Cause:** Each primary had a third of a reserve, and gave a prefix half of that. That assumed that a primary's logs spread over all its shards. Seven primaries could together give one prefix more than the whole reserve of a server that they share.
- **Fix:** A primary keeps one account for each server of its shards. Its size is that server's reserve times the primary's part of that server's shards, so the accounts add up to the reserve, and a prefix gets at most half of it.
- **Rejected:** Accounts at the full server would need the prefixes in its reports, which is a new message. A larger reserve would take memory from the logs, and only raise the number of primaries that the tenant needs.
- **Cost:** With evenly spread names, a tenant gets as many logs as before. Its first refusal can come earlier, since the accounts are smaller and fill unevenly. The first use of an account reads all shards of the view.
- **Limits:** The reserve is still a sixteenth, and no quota. An account's size is fixed at its first use, and a restarted or new primary starts with empty ones.
- **Test:** `ChosenNamesScenarioTest`.
