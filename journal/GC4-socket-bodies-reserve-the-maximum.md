# GC4: a few slow browser uploads disconnect steady readers

- **Found by:** an independent tester of the clients' fixes (a model).
- **Symptom:** Beside four uploads of 750 KB at 50 KB/s, a server with a heap of 1 GiB closed the connection of a subscriber at 250 KB/s every 5 to 8 s, so an entry of 5 MB never arrived. `89f3e25` does the same. With `-Xmx2g` and `http-buffer-size=256MiB`, it arrived.
- **Cause:** A body on a WebSocket has no declared length, so `RequestBody` reserves 10 MiB for each large one. A few fill the budget, and that shortage lowers every transfer's timeout to 2 s.
- **Fix:** The browser client sends `content-length`, and `SocketExchange` reserves only that. A body of another length gets 400.
- **Cost:** None. An earlier browser client still reserves 10 MiB, like a chunked HTTP body.
- **Test:** "uploads of 6 MB in total keep the transfer timeout" in `socket-memory.test.ts`.
