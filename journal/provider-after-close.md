# The Yjs provider stopped following a closed log

- **Found by:** an independent tester of the clients (a model), by reading.
- **Symptom:** After its log was closed, deleted and written again, an open provider stayed `connected` and received nothing.
- **Cause:** A subscription ends without an error at the end of a closed log.
- **Fix:** The provider subscribes again from there every 3 s.
- **Cost:** One read every 3 s for each open provider of a closed log.
- **Test:** `yjs-provider.test.ts`: "a provider follows a log that was closed, deleted and written again".
