# Later writes overtook a fork, a fence or a snapshot

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** In Java, without waiting between the calls: an append with the old epoch passed a `fence`, a fork existed after its `delete`, and a version after its discard. In the browser client only appends kept their order.
- **Cause:** The order came from the shard's queue, which a call with several steps joins again for each step.
- **Fix:** Such a call puts a `Barrier` through the inbox, and `CallOrder` holds the later writes to its log until it ends. A fork also awaits the earlier writes to its source. Both barriers of a fork enter under one lock, so no two calls wait for each other. The browser client runs all writes to a log through the queue of its appends.
- **Rejected:** A fence that the primary numbers would be one write, but a fork cannot be. Holding the writes to a fork's source would stall a live document for the whole copy. The gateway orders nothing across requests, and has the barriers off.
- **Cost:** An append tests one empty map. Snapshots of one log no longer pipeline, and a write can time out behind a long fork, as rejected.
- **Test:** `CallOrderScenarioTest`, and "writes of all kinds take effect in call order" in `client-write-ids.test.ts`.
