# SSE continued into a recreated log

- **Found by:** an independent tester of HTTP (a model), by reading.
- **Symptom:** After a delete and an immediate append, an open SSE response delivered the new log's entries instead of ending.
- **Cause:** The subscription ended, but the read that looks for the reason found a log of the same type.
- **Fix:** The response ends when that read shows that every entry up to its position has been removed.
- **Cost:** A trim of all entries can end a response that is catching up, whose client reconnects.
- **Limit:** Numbers continue after a delete, so a new request at the old end reads the new log.
- **Test:** `HttpPositionAcceptanceTest.eventStreamEndsWhenItsLogIsReplaced`.
