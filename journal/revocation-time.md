# A revocation refused later tokens

**Found by** independent testers of recorded histories and of the public interfaces (models). The late attempt was a known issue.

**Symptom.** A client whose live read a revocation had ended fetched a new token, which was refused too, and the read ended for good. A repeated or late attempt revoked the tokens issued meanwhile. With a leader whose clock was 4 minutes ahead, so were those of the next 4 minutes.

**Cause.** Each attempt revoked through the end of the current second, by the later of the caller's clock and the leader's, and took effect at once.

**Fix.** The caller chooses one time, and the command carries it, so a repetition changes nothing.

- The time is the end of the current second by the median of the nodes. A Java caller's own clock counts if it is ahead, since it may be the issuer. A gateway's does not.
- The command is sent 100 ms after that time. A token that is fetched because of a refusal is thus later, whichever client fetches it.
- TypeScript gets the time from `GET /v1/revoke`, and passes it in each attempt. It also fetches a third token after 1 s, in case the second was being issued meanwhile.

| Rejected | Why |
|---|---|
| An id that the controllers deduplicate | It needs receipts with a horizon, and fixes neither clock. |
| Ignoring a caller's clock that is over 1 s ahead | Our first version. An independent tester (a model) showed that a backend 10 s ahead then revoked none of its recent tokens, with success. Sparing an earlier token is the worse error. |
| Only more refreshes in the browser client | Stock and older clients would still fail. |
| Revoking only up to the start of the second | A token from just before the call would survive. |

**Cost.** A revocation takes effect up to about a second later. The call already waited that long afterwards. Java clients before 0.4.0 still use the leader's clock, and a plain `POST` without `issuedBefore` revokes when it arrives.

**Tests.** `RevocationScenarioTest`, and two cases in `client-security.test.ts`, one of which was expected to fail.
