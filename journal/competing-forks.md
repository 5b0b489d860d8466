# Large forks timed out while others of their client made progress

- **Found by:** An independent tester of limits (a model).
- **Symptom:** Of six large forks from one Java client, two failed with "flushes are behind".
- **Cause:** The pages of all six competed for what each flush freed, and the losers reached their timeouts.
- **Fix:** A fork whose page fails for overload waits until another fork of its client ends, if one is storing pages, and then continues. The number that compete thus falls to what the servers can take. If the last one fails for overload too, all that wait fail with it, so without progress the failure comes within one more timeout.
- **Failed before:** [Repeating a page four times](bulk-work-that-delays-others.md#attempts), which kept all six competing.
- **Rejected:** Turns among all forks, since one to an unavailable shard would hold up the others. Here only a fork that would have failed waits.
- **Cost:** Such a fork can take as long as the others together. One page waits at most eight times.
- **Limits:** The forks of different clients still compete, and so does a fork's snapshot. A gateway keeps [its own schedule](memory-of-http-forks.md), since a waiting fork would hold a permit there.
- **Tests:** `BulkWorkScenarioTest.everyLargeForkCompletesWhileFlushesMakeProgress`, which was an expected failure and passes with the seeds 1 to 4, and `ForkBacklogTest`.
