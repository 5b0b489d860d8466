# H5: A disconnect closed a document for everyone

- **Found by:** an earlier review of the release (a model).
- **Symptom:** With the id `Q1%20plan`, the closing request of one provider closed the log.
- **Cause:** The producer id was compared with the decoded path.
- **Fix:** `YjsProvider` decodes and normalizes both.
- **Test:** `YjsProviderTest`.
