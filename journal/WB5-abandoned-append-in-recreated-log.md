# WB5: a producer's abandoned append was stored in a recreated log

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** nginx repeated a request of a paused server. The log was deleted and recreated, and the resumed server stored the old batch. The next sequence 0 then counted as a duplicate. 2684925 does the same.
- **Cause:** [AC1](AC1-proxy-repeats-delete.md) spared appends, but a delete forgets the producers.
- **Fix:** A server also discards a producer's append whose connection has ended. That check now waits for a poll of the connection: its timer could fire first, so 15 of 20 abandoned bodies of 300 KB took effect. Now none of 40 does.
- **Cost:** 1 ms for each producer's append, except on the WebSocket. A page that closes within that time loses its unacknowledged append.
- **Limit:** If the network delivers the request long before the end of its connection, it equals a new request.
- **Test:** `HttpShutdownAcceptanceTest.resumedServerDiscardsAbandonedAppendOfAProducer`.
