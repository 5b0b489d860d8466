# A3: A read-only token created logs, and could not view a document

- **Found by:** an earlier review of the release (a model).
- **Symptom:** `?awareness=` created a log for a reader, and the first `PUT` of the stock provider got 403.
- **Cause:** A read created the awareness log, and every `PUT` needed `append`.
- **Fix:** An absent awareness log reads as empty, and a `PUT` without a body may confirm a log.
- **Test:** `viewer.test.ts`.
