# `readLast` omitted the newest entries

- **Found by:** an independent tester of the Java client (a model).
- **Symptom:** Of 200 entries of 1 MiB, `readLast(log, 150)` returned 51 to 178.
- **Cause:** It bypassed the test that rejects such a range at `maxResultBytes`.
- **Fix:** It calls `read`.
- **Cost:** Such a call now fails, as documented.
- **Test:** `ReadTest.rejectsLastEntriesBeyondTheResultLimit`.
