# MC2: text lost bytes between SSE and a plain read

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** The stock client, which starts every stream with a plain read, got a replacement character when it resumed from an SSE offset within a character. After a plain read that ended in CR, SSE omitted the LF.
- **Cause:** One offset stood for two positions: a plain read has sent every byte before it, while SSE [withholds](H9-malformed-text.md) an incomplete character and has turned a CR into a line break.
- **Fix:** Such an SSE offset ends in those bytes. A plain read from it joins them to its first entry, and SSE from an offset without them sends the LF.
- **Rejected:** Base64 for every split character, since the stock `subscribeText` decodes each response alone. Withholding the whole entry, which would stall text that is split at every append.
- **Cost:** During an upgrade, an older server answers the new offsets with 400, and a CRLF that is split at an older server's SSE offset becomes two line breaks. Event ids are unchanged, so an `EventSource` is unaffected.
- **Tests:** `HttpPositionAcceptanceTest`: `plainReadContinuesAnEventStreamWithinACharacterOrLineBreak`, `eventStreamCompletesTheLineBreakOfAPlainRead`.
