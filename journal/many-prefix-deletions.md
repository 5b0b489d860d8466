# Hundreds of prefix deletions took minutes

- **Found by:** The [limit sweep](limit-sweep.md#the-features-of-030).
- **Symptom:** 256 deletions of 60,000 logs in all had not ended after 2 minutes. In the simulator, 256 prefixes of one log took 9.3 s, against 65 ms for one prefix of 256.
- **Cause:** Each deletion took at least three paced steps in each shard, and one of them read all of the shard's names.
- **Fix:** More than eight deletions share one pass over the names under their common prefix. The simulated case takes 0.2 s.
- **Rejected:** A shared pass for any number. It returns every name under the common prefix to the event loop, 1,024 at a time, and a small deletion would wait for a large one.
- **Cost:** The deletions of a shared pass end together.
- **Test:** `ManyDeletionsScenarioTest`.
