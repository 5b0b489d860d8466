# AC7: an upload took effect a minute after its key was removed

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** A slow `POST` was stored 62 s after `token remove-key`.
- **Cause:** The token was verified only with the headers.
- **Fix:** A complete request is refused if its key is gone. Expiry still counts only at the headers: the stock producer repeats no request, so a routine expiry during an upload would lose its batch.
- **Test:** `HttpSecurityAcceptanceTest.uploadIsRefusedIfItsKeyIsRemovedMeanwhile`.
