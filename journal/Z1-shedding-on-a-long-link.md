# Z1: a distant client rejected its appends to an idle cluster

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** With a round trip of 300 ms, a Java client that went from 20 to 500 appends a second rejected over 90% as `BUFFER_FULL`, and did not recover.
- **Cause:** In an interval of 250 ms, `LoadShedder` took the requests in flight for a backlog. A limit then yielded fewer results per interval than itself, and shrank to 8.
- **Fix:** An interval lasts at least twice the time that the latest request on an otherwise idle connection took.
- **F12:** The first version kept the shortest time, and a second tester (a model) let the round trip grow. If it grows while requests are always in flight, the bug remains, and that test is expected to fail.
- **Cost:** A client whose latest such request took over 125 ms starts to reject later, and keeps a longer queue. Round trips of 1 s or more are ignored.
- **Test:** `DistantClientScenarioTest`.
