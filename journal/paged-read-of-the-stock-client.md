# The manual's remedy for long logs returned one page

- **Found by:** a review of the journal (a model).
- **Symptom:** With `live: false` and `paged=true`, the stock client returns the first page as the whole log.
- **Cause:** It makes one request in that mode, whatever the response says. The manual recommended `paged` for logs at which its `json()` overflows the stack.
- **Fix:** The manual now recommends `jsonStream()`, which reads 300,000 messages from one response , so no user of that client needs `paged`. The combination itself still returns one page, as it asks.
- **Rejected:** No server can fix the combination: its request equals the first one of a client that continues, as a test shows. Ignoring or refusing `paged` would break those.
- **Why no response helps,** from the source of `@durable-streams/client` 0.2.7: with `live: false`, `shouldContinueLive` is false whatever the headers say, and the one response is parsed as a continuing client parses its first. So a response to that request is either the whole log, a silent part of it, or an error for both clients. `json()` passes each response's messages as the arguments of one `push`, so the whole log overflows the stack. Without `paged`, Gemlog chooses that error over the silent part.
- **Test:** Two cases of `stock-clients.test.ts` are marked `test.fails`. The remedy is "is complete through jsonStream at a length at which json fails".
