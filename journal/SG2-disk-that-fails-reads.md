# SG2: a server whose disk failed reads stayed primary

- **Found by:** an independent tester of storage (a model).
- **Symptom:** With `EIO` on all or half of one server's reads, 6 of 18 logs returned 503 for as long as the fault lasted, and the status showed full strength.
- **Cause:** Each repair wrote the data to the same disk, where it was unreadable again. Only stalls, latency and space led to a quarantine.
- **Fix:** `ReadFailureMonitor` notices damage in a run that was written after the previous damage. At the second such recurrence, the server quarantines itself and hands off its primaries, until 100 test reads in a row succeed. The handoff covers a shard of two members, whose backup would not continue alone.
- **Rejected:** Counting damaged reads would also remove a server with many damaged old runs, which only a member can repair.
- **Limit:** A disk that fails few reads, or returns wrong bytes without an error, passes the test reads. It returns after `quarantine-time`, which doubles with each relapse.
- **Measured:** On real processes, 0 of 18 logs are unreadable in both cases.
- **Test:** `UnreadableDiskScenarioTest`.
