# A restored cluster trimmed by an old entry number

- **Found by:** an independent tester of backups (a model).
- **Symptom:** Before `admin confirm-cursor-reset`, a consumer's `POST /v1/trim?before=9` got 204, and removed three new entries unread. `gemlog read --before` passed too.
- **Cause:** Only the parser of offsets knew of the restore, and `before` is a plain number.
- **Fix:** The route asks `Offsets.checkPlainNumber`, and the command counts `--before` as a stored number.
- **Test:** `CursorAfterRestoreTest.storedEntryNumberSkipsNoEntry`.
