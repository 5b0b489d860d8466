# A reload lost the edits whose writes were still queued

- **Found by:** a rerun of a tester's (a model's) load of Chromium tabs under faults, on a saturated machine.
- **Symptom:** Four unsaved edits from the last 350 ms before a reload were in neither the log nor IndexedDB. Release 0.3.0 lost one in a later run of that load.
- **Cause:** Chromium aborts the transactions that have not started when their page unloads. They queue behind each other, and behind those of other tabs. [An earlier experiment](library-assumptions.md) had seen that only with strict durability.
- **Fix:** On `pagehide`, a writer copies its uncommitted records to `localStorage`, which is synchronous. The next read of that log moves them to IndexedDB, and `discardStoredChanges` removes them. Two runs of the load then lost nothing.
- **Rejected:** A database for each tab would not help against a tab's own queue. Writing every edit to `localStorage` would block each keystroke.
- **Cost:** None before an unload. The copy has at most 1 MiB for each provider, so a larger edit still depends on its transaction, as does any edit when the page crashes.
- **Test:** `yjs-stored-changes.test.ts`, in which another tab holds a transaction open.
