# B5: The dashboard stayed green

- **Found by:** an earlier review of the release (a model).
- **Symptom:** It was green for 35 s while its own server was paused, and with a server down. A refresh reset scrolling and selection (B6).
- **Cause:** A request had no short timeout, the headline counted only shards, and each refresh replaced the page.
- **Fix:** A late report is marked as stale, a down server is a warning, and a refresh updates the page in place.
- **Test:** `dashboard.test.ts`.
