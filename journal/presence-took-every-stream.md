# Idle documents took the streams that saves need

- **Found by:** an independent tester of limits (a model).
- **Symptom:** With 4,500 idle Yjs documents on three servers of 512 MiB, saves took up to 37 s.
- **Cause:** A sixth of `http-max-streams` is left to writes by the limit on live readers. A presence request stays open as long, and was not counted. The test of the fix showed a second cause: that limit ignored an explicit `http-max-streams`.
- **Fix:** Presence takes a permit of the same limit, and gets its usual refusal without one. The limit is five sixths of the effective number of streams.
- **Rejected:** A lower limit for presence, so that reads come first. It would refuse presence on servers that have room for both.
- **Cost:** An open document counts twice, so 429 begins at 853 documents on a server of 512 MiB. Before, saves began to fail at 1,024.
- **Test:** `presence-limit.test.ts`.
