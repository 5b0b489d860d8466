# The dashboard blamed its own server for an election

- **Found by:** An independent tester (a model).
- **Symptom:** When the controllers' leader paused, the dashboard said for 1 to 3 s that a healthy server did not respond.
- **Cause:** The report waited 3.1 s for the election. The page took any report older than 4 s for a failure of the server that it came from.
- **Wrong guess:** That a new leader lists servers as down before they have reported. Thirteen simulated pauses and six real ones showed no such report.
- **Fix:** While a report is late, the page asks for `/health`, and blames its server only if that is silent too.
- **Test:** `dashboard.test.ts`
