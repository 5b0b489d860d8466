# A1: Two subjects shared a producer

- **Found by:** an earlier review of the release (a model).
- **Symptom:** With the same `Producer-Id`, the second subject got 204 and nothing was stored.
- **Cause:** The position was stored under the id alone.
- **Fix:** Its key is a digest of the token's subject and the id: see [properties.md](properties.md).
- **Test:** `HttpSecurityAcceptanceTest.producerBelongsToItsSubject`.
