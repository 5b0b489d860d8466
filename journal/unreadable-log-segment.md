# An unreadable page of a log segment failed every start

**Found by** an independent tester of storage (a model), by reading.

**Symptom.** One read error anywhere in a write-ahead log segment, even in unused space, stopped each start of the server.

**Cause.** The replay scans all segments for batch headers, and passed the error on.

**Fix.** The scan repeats a failed read page by page, and skips the pages that fail again. The segment is renamed and not reused. A page that could hide a batch [fails the start](T11-read-error-cut-the-log.md).

**Test.** `UnreadableSegmentTest`.
