# `deletePrefix` reported a rejection, and deleted every log

- **Found by:** An independent tester of the browser client (a model).
- **Symptom:** With three of five servers paused, a call with a timeout failed with `RejectedError`, and none of 100 logs remained. The client also changed its server six times.
- **Cause:** After the status 202, the client polled with reads, and passed their failures on. The gateway held the request for 10 s without reporting progress.
- **Fix:** A failure after the start is an `OutcomeUnknownError`, and the gateway reports progress while it waits.
- **Tests:** `client-tenants.test.ts`, `client-standby.test.ts`
