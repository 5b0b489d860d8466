# Z4: a browser's slow download closed its connection, and stalled uploads

**Found by** an independent tester of the fixes (a model).

| Symptom | Cause | Fix |
|---|---|---|
| At 500 kbit/s, a download started again and again. | A page sees only whole messages, and a part of 16 KiB outlasted the ping's timeout of 200 ms. | The timeout includes one part while a body is incomplete. An empty part announces each body above 4 KiB, which covers its first part. |
| An upload beside a download took 42 s instead of 8. | The pongs that open the [send window](J1-slow-uplink.md) waited behind the download. | After 64 KiB of a download without a pong, the window counts only what the socket still buffers. |

One run each in Node.js, behind a throttling proxy:

| Transfer | Before | After |
|---|---|---|
| 500 KB down at 500 kbit/s | 4 connections | 1 |
| The same at 160 kbit/s | 6 connections | 1 |
| 2 MB up at 2 Mbit/s, beside 5 MB down at 1 Mbit/s | 62 s | 13 s |

**Cost.** A server that pauses within a download is noticed up to 4 s later. Beside a download, the kernel may hold more of an abandoned upload.

**Tests.** `client-slow-link.test.ts`, and "an empty part announces a large body" in `socket.test.ts`.
