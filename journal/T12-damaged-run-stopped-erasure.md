# T12: one unrepaired run stopped all later erasure

- **Found by:** a review of the storage code (a model).
- **Symptom:** While a run had a corrupt block that no server could supply, entries that were deleted later stayed in the write-ahead log and in other runs.
- **Cause:** A pass waited for the rewrite of each run, a damaged run is never rewritten, and no pass started before the previous one had ended. A rewrite without disk space had the same effect.
- **Fix:** Once only blocked rewrites remain, the pass merges the index files and property runs, and the next requested pass supersedes it. None counts as complete, so `admin erase` still times out and the alert still fires.
- **Cost:** A pass that resumes after a repair merges those files twice.
- **Test:** `EraserTest.unrepairedRunDoesNotKeepLaterPassesFromErasingOtherFiles`.
