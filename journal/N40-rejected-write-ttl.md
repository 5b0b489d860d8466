# N40: Rejected appends kept a log from expiring

- **Found by:** the independent tester who checked histories (a model).
- **Symptom:** A closed log with a TTL of 3 s existed after 12 s of appends that all got 409.
- **Cause:** `WriteExecutor` restarted the TTL for a conflict too.
- **Fix:** Only an applied write restarts it. An HTTP request that succeeds without a write (a duplicate, a confirming `PUT`, a repeated close) restarts it with a read.
- **Cost:** One more read for such a request to a log with a TTL. A conflicting `appendIf` no longer extends a TTL.
- **Test:** `HttpPositionAcceptanceTest.onlySuccessfulRequestsRestartTheTtl`.
