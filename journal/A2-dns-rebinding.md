# A2: A foreign page could use a local cluster

- **Found by:** an earlier review of the release (a model).
- **Symptom:** With the same foreign name in `Host` and `Origin`, a read, an append and a delete succeeded.
- **Cause:** An origin that matched `Host` counted as the same origin.
- **Fix:** A server without credentials [refuses a public name](../docs/http.md#security) that is not configured.
- **Cost:** A server without credentials behind a public name needs `http-hosts`.
- **Test:** `HostPolicyTest`; `HttpLimitsAcceptanceTest.foreignHostNameIsRefused`.
