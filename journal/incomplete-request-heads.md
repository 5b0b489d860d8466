# Incomplete request heads were outside the memory budget

- **Found by:** A review of this journal (by a model).
- **Symptom:** 5,000 connections without a token each sent 11 KB of an HTTP/1.1 head and stopped. The server's heap grew by 118 MiB and its resident memory by 479 MiB. It admits 62,000 connections.
- **Cause:** A connection counts as 4 KiB, and a head was charged only once it was complete.
- **Fix:** An incomplete head above 4 KiB is charged with its fields and its read buffer. Beyond a quarter of `http-buffer-size`, the oldest such connection is closed. The same load then left 871 open, and added 20 MiB of heap and 225 MiB resident, in one run each.
- **Rejected:** Refusing new heads at the limit, or sharing the limit with complete ones: a flood would then lock out everybody with a large token.
- **Cost:** Under such a flood, a slow client with a large head is disconnected. An incomplete TLS record under HTTP/1.1, of up to 16 KiB, was [charged later](incomplete-tls-input.md).
- **Test:** `IncompleteHeadsTest`.

## WebSockets and HTTP/2

Their incomplete messages and frames had the same fault. The codecs and TLS keep them in several private buffers, so `PartialInputMeter` charges an upper bound to the same limit: all input from the last read that completed a message. A connection with an open request is exempt, since an upload is nearly always within a frame, and closing it would cost more than a reconnection. Without a token, only an HTTP/2 stream whose response the client does not accept can keep that exemption, until the transfer timeout; that is by reading. `socket-memory.test.ts` has the tests. An [exact count](incomplete-tls-input.md) has since replaced the bound and the exemption.
