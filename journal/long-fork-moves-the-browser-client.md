# A long fork made the browser client leave healthy servers

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A fork of 150 MB left four servers in turn.
- **Cause:** The client takes a request without a response after 750 ms for a sign that its server is cut off.
- **Fix:** During a fork the gateway reads the target every 150 ms, and sends a heartbeat with the request's id after each answer. That restarts the timeout. Earlier clients ignore it.
- **Rejected:** See [write ids](write-ids.md#what-went-wrong).
- **Cost:** About seven small reads a second for each running fork.
- **Test:** "a request with reports of progress has no timeout, and hides no other" in `client-health.test.ts`.
