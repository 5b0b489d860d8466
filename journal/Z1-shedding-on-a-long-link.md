# Z1: a distant client rejected its appends to an idle cluster

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** With a round trip of 300 ms, a Java client that went from 20 to 500 appends a second rejected over 90% as `BUFFER_FULL`, and did not recover.
- **Cause:** In an interval of 250 ms, `LoadShedder` took the requests in flight for a backlog. A limit then yielded fewer results per interval than itself, and shrank to 8.
- **Fix:** An interval lasts at least twice the shortest time that a request took on an otherwise idle connection.
- **Cost:** A client whose every such request took over 125 ms starts to reject later, and keeps a longer queue. Round trips of 1 s or more are ignored.
- **Test:** `DistantClientScenarioTest`.
