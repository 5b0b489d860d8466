# K18: A duplicate's offset came from the retry

- **Found by:** a review of the journal, and an independent tester of HTTP (a model).
- **Symptom:** A retry with another `If-Match` or body than the stored append got 204 with the numbers of a rival's entries, which the writer then skipped.
- **Cause:** The log stores a producer's sequence but not its entry numbers, so the response computed them from the request.
- **Fix:** The server compares the entries after `If-Match` with the request (up to 256 entries and 64 KiB; trimmed ones cannot be compared). If they differ, the response names no entries and leaves the offset where it was.
- **No fix without `If-Match`:** Such a duplicate still gets the log's end. The released documentation promises exactly that offset, so another one, or none, would break programs that follow it. The log also cannot tell: it stores the same bytes whether the producer or a rival appended the first of two equal entries.
- **Cost:** One read for each conditional duplicate.
- **Test:** `HttpPositionAcceptanceTest.duplicateThatDiffersFromTheStoredAppendClaimsNoEntry`. `unconditionalDuplicateGetsTheOffsetAfterItsOwnEntry` is expected to fail.
