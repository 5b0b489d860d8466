# A delete overtook a fork of its log

- **Found by:** an independent tester of the browser client (a model), once, as a lead. It repeats every time, also in Java.
- **Symptom:** A rename, written as `fork(a, b)` and `delete(a)` without waiting between them, left neither log. The fork reported its failure, but the delete had destroyed the only copy.
- **Cause:** [A fork held no write to its source](multi-step-call-order.md), so that a live document keeps saving during the copy. That also let the writes pass that remove what it copies.
- **Fix:** A trim or a delete waits for the client's earlier forks of its log, and later writes wait behind it. Appends before it still pass.
- **Limits:** As with any write, the delete proceeds if the fork has failed, so a rename must still check its result. Other clients are not ordered.
- **Cost:** A write tests one more empty map.
- **Test:** `CallOrderScenarioTest.deletesSourceAfterItsForks` and `trimsSourceAfterItsFork`, and "a trim or delete of a fork's source follows the fork" in `client-write-ids.test.ts`.
