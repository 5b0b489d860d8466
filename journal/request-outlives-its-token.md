# A request outlived its token

- **Found by:** Independent testers of the features and of access control (models).
- **Symptom:** A request whose ignored body trickled in for 45 s read later entries and deleted logs with an expired token. A revoked subject finished a download of 99 MB. A live change feed continued for 11 s after its token had expired during a pause.
- **Cause:** Expiry was tested only with the headers, and revocation only once more after the body. The feed counted nominal ticks instead of reading the clock.
- **Fix:** The token is [tested at each step](token-checks-at-the-work.md).
- **Cost:** See the decision.
- **Test:** `HttpTokenLifetimeAcceptanceTest`
