# An unreadable page of a log segment failed every start

**Found by** an independent tester of storage (a model), by reading.

**Symptom.** One read error anywhere in a write-ahead log segment, even in unused space, stopped each start of the server.

**Cause.** The replay scans all segments for batch headers, and passed the error on.

**Fix.** The scan repeats a failed read page by page, and skips the pages that fail again. Such a page could hide the last batch, so the disk counts as damaged unless the log ends with a clean shutdown. The segment is renamed and not reused.

**Test.** `UnreadableSegmentTest`.
