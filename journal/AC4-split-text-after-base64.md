# AC4: SSE repeated the first bytes of a character

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** The stock client got a replacement character if both its catch-up and its first SSE response ended within a character.
- **Cause:** The fix of [H9](H9-malformed-text.md) assumed that the response before a request with a cursor had withheld an incomplete character. A base64 response had sent it.
- **Fix:** Such a response adds 10^12 to its cursor, and a request with such a cursor gets base64 again.
- **Cost:** That reader receives a third more bytes.
- **Test:** `HttpPositionAcceptanceTest.eventStreamRepeatsNoByteOfABase64Response`.
