# MZ3: an event id from before the upgrade doubles a line break (open)

- **Found by:** an independent tester of the fix of [MC2](MC2-text-between-sse-and-plain-reads.md) (a model), which caused it.
- **Symptom:** A CRLF spanned appends, and a reader resumed between them at feature level 2, with an id from level 1. It got two line breaks.
- **Cause:** That id equals the offset of a plain read, whose reader needs the LF.
- **No fix:** Both requests are the same bytes and need different answers. A suffix on the offsets of plain reads instead would change every offset after a CR.
- **Test:** `HttpPositionAcceptanceTest.eventIdFromBeforeTheUpgradeDoublesNoLineBreak`, expected to fail.
