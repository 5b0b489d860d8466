# Some of 500 providers never saved

- **Found by:** independent testers of the clients and of the manual (models).
- **Symptom:** Beside five stock editors, the last providers failed with `queue-full`. Twenty made Node.js warn of a listener leak.
- **Cause:** The limit of 1,000 subscriptions allowed two each, but the awareness log and `compact()` took more. Each presence added a listener to the connection's signal.
- **Fix:** The limit is 1,500, `compact()` uses plain reads, and a signal has one listener for all of the client's.
- **Test:** `yjs-awareness.test.ts`.
