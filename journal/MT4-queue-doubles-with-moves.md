# MT4: each move doubled a subdocument's queue

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** An offline editor whose observer edits each removed subdocument used 1.25 GiB after 16 moves.
- **Cause:** A regression of [MY1](MY1-move-with-a-large-backlog.md). Such an edit retains the subdocument a second time, and the new instance inherited both copies of the queue.
- **Fix:** It skips updates that its queue already has.
- **Test:** `yjs-subdocuments.test.ts`: "an observer's edit of a moving subdocument does not repeat its queued updates".
