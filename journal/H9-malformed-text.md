# H9: Malformed names collided, and split characters were corrupted

- **Found by:** an earlier review of the release (a model).
- **Symptom:** Two malformed names addressed one log, and SSE corrupted a character or CRLF that spanned appends.
- **Cause:** Decoding replaced malformed bytes, and each entry was decoded alone.
- **Fix:** A malformed target gets 400, and SSE carries incomplete bytes over: see [stock-clients.md](stock-clients.md).
- **Test:** `RequestTargetTest`; `SplitTextTest`; `HttpPositionAcceptanceTest.eventStreamResumesWithinACharacter`.
