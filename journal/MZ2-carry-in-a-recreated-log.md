# MZ2: an SSE offset carries bytes into a recreated log (open)

- **Found by:** an independent tester of the fix of [MC2](MC2-text-between-sse-and-plain-reads.md) (a model), which caused it.
- **Symptom:** A text log ended within a character or in a CR, and was deleted and recreated. A reader that resumed got the old bytes before the first entry, or lost its leading LF, even in a binary log.
- **Cause:** The offset's bytes are applied without proof that the preceding entry belongs to this log.
- **Not fixed:** Reading them from the log instead was the first design for SSE, and failed after a trim (MT2), which leaves the same state as a delete. Ignoring them in a binary log is untried. The fix of MC2 stays, since that bug needed no delete.
- **Test:** `HttpPositionAcceptanceTest.carryOfADeletedLogStaysOutOfTheRecreatedOne`, expected to fail.
