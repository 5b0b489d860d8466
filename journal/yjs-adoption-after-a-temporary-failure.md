# A temporary failure made a page `saved` without a stored edit

- **Found by:** an independent tester of the browser client (a model), by reading.
- **Symptom:** IndexedDB had an edit from before any token. The append that tests whether the user may save it met a full disk. The page was `saved` without the edit, and a sign-out would have discarded it.
- **Cause:** Every failure of that append counted as a missing permission.
- **Fix:** Only a lasting refusal does. The others are retried, and the page is `saving` meanwhile.
- **Test:** "a record without a subject is saved after a temporary refusal" in `yjs-stored-changes.test.ts`.
