# The repetition of a stored append was "rejected" on a full disk

- **Found by:** an independent tester of the core (a model), twice among 2,224 producer appends that ended in 507.
- **Symptom:** A producer lost a response, a disk filled up, and the repetition got 507 instead of 204. A producer that then gave the sequence to its next append got 204 for one that was never stored.
- **Cause:** The primary tested the disks before the producer's position. Receipts come first, but a repetition over HTTP is a new request. The early refusal for a full index had the same order.
- **Fix:** Neither refuses an append whose position the log has passed: a duplicate, an ambiguous one, a stale epoch, or a `Stream-Seq` that is not higher. Such a verdict changes no log.
- **Rejected:** Testing the disks after the verdict. A pipeline would get one rejection for each round trip, and early appends would be held only to be refused.
- **Cost:** Each such append writes a receipt to the reserve of a full disk, as a trim does. Nothing changes while there is space.
- **Test:** `FullDiskProducerScenarioTest`.
