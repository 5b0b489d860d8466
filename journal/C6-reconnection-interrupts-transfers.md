# C6: an unavailable shard blocked a browser's large reads of other logs

- **Found by:** a review of the browser client's reconnections (a model).
- **Symptom:** While one request waited for an unavailable shard, the client changed its server at least every 12 s. At 2 Mbit/s, a read of 4 MB from a healthy log had not completed after 70 s, and an append of that size took 34 s instead of 17 s. Small appends and their deliveries were all complete.
- **Cause:** An unanswered request closed the connection, and each transfer then started over.
- **Fix:** A pong that finds a large body in transit restarts the response timeout, and refusals close no connection in that state. On the rerun, the read took 22 s and the append 17 s, as without the waiting request.
- **Failed attempt:** The first version counted a refused request's own body as a transfer, so a large append never left an overloaded server. An independent tester of the fix (a model) found that (Z3).
- **Cost:** A request that only another server could answer waits for the end of the transfer.
- **Test:** `client-slow-link.test.ts`.
