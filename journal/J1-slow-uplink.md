# J1: a browser uploaded one append several times at once

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** At 400 kbit/s, Chromium had not saved an append of 3 MB after 240 s, although `fetch` took 63 s. At 160 kbit/s, a Yjs snapshot blocked all later edits.
- **Cause:** A ping that waited behind a part of the upload timed out. The closed WebSocket kept sending the whole buffered body, and starved the next attempt until that got 408. The client repeated a 408 without end.
- **Fix:** The ping's timeout grows with the bytes before it. `SendWindow` gives the socket only 256 KiB beyond the last pong, and drops the rest of a refused body. A second 408 fails the request. On the rerun, the append took 63 s on one connection. The snapshot was abandoned after 111 s, and all 200 edits were saved.
- **Cost:** An upload sends at most 256 KiB per round trip, except [beside a download](Z4-slow-download.md). A server that pauses during an upload is noticed up to 4 s later. Edits still wait behind a snapshot until it is stored or abandoned.
- **Test:** `client-slow-link.test.ts`.
