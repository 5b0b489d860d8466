# HC2: an outage longer than a TTL deleted logs that were in use

- **Found by:** an independent tester of histories (a model).
- **Symptom:** After a stall of 13 s, 22 to 26 of 36 logs with a TTL of 10 s were gone, although each was read or written every second. Some appends were acknowledged just before their log vanished.
- **Cause:** The TTL kept running on a primary that could confirm no read and commit no write. It queued the deletion, which committed after the stall.
- **Fix:** `TtlClock` stops while a commit, a read confirmation or a copy's heartbeat is overdue by 400 ms, below `min-replicas`, while a sole member has no controller leader, and while the process is paused. It stays stopped for as long again, up to 30 s, since clients need time to reconnect.
- **Rejected:** Restarting the TTL when a request arrives misses the requests that the outage stops on their way. Restarting every TTL after a stall would let one stall a day keep a TTL of two days from ever ending.
- **Other timers:** Receipts do expire during a stall, but a later retry is reported as unknown and never applied again. Producers have no timer.
- **Cost:** An idle log outlives its TTL by up to twice the length of each stall.
- **Limit:** If only the clients are cut off, the servers see an idle log, and it expires.
- **Tests:** `LifecycleScenarioTest.ttlStopsWhile*`.
