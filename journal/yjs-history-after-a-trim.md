# A viewer without gc showed old versions without their text

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** In a trimmed log, a `gc: false` document opened from an editor's collected snapshot, although the confirmed one had the deleted content.
- **Cause:** The flag for deleted content counted only while the log had all entries.
- **Fix:** Such a viewer falls back to the trusted start in every log, and emits `incomplete` if that lacks the content too.
- **Test:** `yjs-whole-documents.test.ts`.
