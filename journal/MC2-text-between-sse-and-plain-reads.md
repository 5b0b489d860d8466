# MC2: text lost bytes between SSE and a plain read

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** The stock client, which starts every stream with a plain read, got a replacement character when it resumed from an SSE offset within a character. After a plain read that ended in CR, SSE omitted the LF.
- **Cause:** One offset stood for two positions: a plain read has sent every byte before it, while SSE [withholds](H9-malformed-text.md) an incomplete character and has turned a CR into a line break.
- **Fix:** Such an SSE offset ends in those bytes. A plain read from it joins them to its first entry, and SSE from an offset without them sends the LF.
- **Rejected:** Base64 for every split character, since the stock `subscribeText` decodes each response alone. Withholding the whole entry, which would stall text that is split at every append.
- **Regressions** (MT1, MT2), found by a tester of the fix (a model): A quoted `If-Match` with such an offset got 400. Event ids lacked the bytes at first, to spare an `EventSource` the 400 below, so one that was passed as `offset` doubled a line break. SSE also read the bytes from the log, which a trim could have removed. Ids now have them, and SSE takes them from the offset.
- **Second regression** (MT5), by the same tester: An `EventSource` closes for good at a 400, so offsets have no carry before feature level 2, and the bug remains until then (`OffsetCarryTest`).
- **Cost:** During an upgrade within feature level 2, an older server answers the new offsets with 400, and a CRLF that is split at an older server's SSE offset becomes two line breaks.
- **Tests:** `HttpPositionAcceptanceTest`: `plainReadContinuesAnEventStreamWithinACharacterOrLineBreak`, `eventStreamCompletesTheLineBreakOfAPlainRead`, `eventIdWithinACharacterIsAConditionAndSurvivesATrim`.
