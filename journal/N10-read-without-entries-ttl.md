# N10: A polled log expired

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** A log with a TTL was deleted although it was polled with `?last=0`.
- **Cause:** A read of the state alone does not restart a TTL, and the redirect of `offset=snapshot` read nothing.
- **Fix:** Both now read beyond the end of the log, which restarts it.
- **Cost:** One read for each `offset=snapshot`.
- **Test:** `HttpPositionAcceptanceTest.onlySuccessfulRequestsRestartTheTtl`.
