# The canvas accepted strokes that it could never save

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After a delete of its log or a recreated cluster, the page went on drawing, and did not say what to do.
- **Cause:** It treated every error as an outage.
- **Fix:** It takes no stroke while the log refuses them, and asks for a reload after a final error.
- **Test:** `canvas-failures.test.ts`.
