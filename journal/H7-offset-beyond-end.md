# H7: An offset beyond the end was up to date

- **Found by:** an earlier review of the release (a model).
- **Symptom:** `offset=10` on a log of 3 entries got 200, and the reader skipped entries 4 to 10.
- **Cause:** The offset was not compared with the end.
- **Fix:** It gets 400 with the end in `Stream-Next-Offset`.
- **Test:** `HttpPositionAcceptanceTest.offsetBeyondTheEndIsRefused`.
