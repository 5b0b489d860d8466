# Incomplete request heads were outside the memory budget

- **Found by:** A review of this journal (by a model).
- **Symptom:** 5,000 connections without a token each sent 11 KB of an HTTP/1.1 head and stopped. The server's heap grew by 118 MiB and its resident memory by 479 MiB. It admits 62,000 connections.
- **Cause:** A connection counts as 4 KiB, and a head was charged only once it was complete.
- **Fix:** An incomplete head above 4 KiB is charged with its fields and its read buffer. Beyond a quarter of `http-buffer-size`, the oldest such connection is closed. The same load then left 871 open, and added 20 MiB of heap and 225 MiB resident, in one run each.
- **Rejected:** Refusing new heads at the limit, or sharing the limit with complete ones: a flood would then lock out everybody with a large token.
- **Cost:** Under such a flood, a slow client with a large head is disconnected. Incomplete TLS records and HTTP/2 frames are still not charged, as the manual says.
- **Test:** `IncompleteHeadsTest`. One in `socket-memory.test.ts` is expected to fail on incomplete WebSocket messages.
