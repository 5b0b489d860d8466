# WB1: one paused server kept Chromium offline

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** With all servers behind one host and port, a tab saved its strokes after 32 to 67 s.
- **Cause:** A browser queues WebSocket handshakes to one address. Those behind the paused server had 100 ms left, and every round started with that server.
- **Fix:** Each failed round starts with the next server.
- **Cost:** None. The first round still takes its timeout of 1 s.
- **Test:** `client-dial.test.ts`.
