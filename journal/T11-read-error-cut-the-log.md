# T11: a temporary read error at a start cut the write-ahead log

- **Found by:** a review of the storage code (a model), as a variant of [GS3](T8-unreadable-metadata.md).
- **Symptom:** After a power cut, reads of the segments failed for 100 ms on all three servers. Each started without its acknowledged entries, and the shard needed a salvage.
- **Cause:** A regression of the fix for [an unreadable page in unused space](unreadable-log-segment.md). The replay took an unreadable page for zeros, and the start's new checkpoint invalidated the intact batches for good.
- **Fix:** The next batch directly follows the last one, or starts another segment. If such a page is unreadable, or the last batch is unknown or incomplete, the start fails before it writes a checkpoint. Any other unreadable page hides nothing, so the disk now stays trusted.
- **Rejected:** Retries with a time limit. A start cannot tell how long an error will last.
- **Cost:** A permanent error in such a page keeps the server down until an operator replaces the disk, or creates the file `skip-unreadable-pages`. That file keeps a shard's last copy salvageable.
- **Test:** `UnreadableSegmentTest`, which fails each page in turn.
