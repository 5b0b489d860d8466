# AC1: one DELETE took effect twice behind nginx

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** A server paused for 60 s. nginx repeated a `DELETE` on another, and the client created the log again and appended to it. The resumed server then deleted 4 of 12 such logs. After a crash, a repeated `PUT` with `If-None-Match: *` got 412 for its own log.
- **Cause:** The server executed a request whose connection had ended long before, and the documented configuration kept nginx's retries of both methods.
- **Fix:** `PUT` and `DELETE` start after the loop has processed the input behind them, and only if the client is still connected. The documented configuration repeats neither method. Appends of a disconnected client [without a producer](WB5-abandoned-append-in-recreated-log.md) are still stored, since a closing page sends its last edits that way.
- **FC5:** At first it still repeated an unconditional `PUT`. An independent tester of the change (a model) showed that the server executes an abandoned one of 300 KB, which brought back a deleted log.
- **Limit:** A server cannot tell a proxy's repetition from a second request, so a proxy that repeats `DELETE` can still delete twice. `If-Match` prevents that.
- **Cost:** 1 ms for each `PUT` and `DELETE`. Behind the proxy, one that meets a dead server gets 502.
- **Test:** `HttpShutdownAcceptanceTest.resumedServerDiscardsAbandonedPutAndDelete`, `proxy-retries.test.ts`.
