# Incomplete TLS input was outside the memory budget

- **Found by:** A review of [the fix for incomplete heads](incomplete-request-heads.md) (a model), which estimated 16 KiB for each connection.
- **Symptom:** 2,000 connections without a token took an otherwise empty server of 512 MiB to 519 MiB resident. A container would have killed it.
- **Cause:** TLS keeps a partial record and a partial handshake message outside the heap, and nothing charged those under HTTP/1.1. An HTTP/2 stream whose response the client did not accept exempted its whole connection. The node's own port accepts a handshake message of 100 KiB, since it may hold a certificate chain, on each of 1,024 unidentified connections.
- **Fix:** `PartialInputMeter` charges what is retained, instead of an upper bound: the decoders' buffers, and the handshake, TLS record and HTTP/2 header block that `FrameScanner` follows. An idle connection thus has no charge, and the exemption is gone. Connections that have presented a valid token have a limit of their own, so a flood without one cannot close them. On the node's port, the unidentified connections with over 8 KiB of input share 4 MiB.
- **Tests:** `PartialInputMeterTest` and `NodeTrustTest.largeHandshakesAreClosedBeyondTheirLimitAndNodesPass`.

The table has the growth of an idle server with `-XX:MaxRAM=512m` in MiB, outside the heap and of its live heap, in one run each. The first figure includes the JVM's own warm-up.

| 2,000 connections without a token | Before | After | Left open |
|---|---|---|--:|
| Part of a ClientHello of 16 KiB | 141, 8 | 22, 2 | 255 |
| 50 large requests, and then part of a record | 72, 23 | 32, 7 | 492 |
| HTTP/2: an unaccepted response, and part of a header block and a record | 110, 89 | 40, 7 | 132 |
| The node's port: part of a ClientHello of 100 KiB | 179, 4 | 9, 1 | 36 |
| Idle after one request | 22, 8 | 31, 8 | 2,000 |

## Options

| Option | Verdict, by reasoning |
|---|---|
| Keep the upper bound, and exempt only connections with a token | Any tenant could still fill the memory |
| Keep the upper bound, and exempt nobody | An idle tab whose last message had 5 KiB would be closed in a flood |
| Charge only the received bytes of a record | TLS allocates the record at its header. This applies only while a connection waits for its turn, or a storm of reconnections would close tabs |
| Count a TLS connection as 20 KiB in `http-max-connections` | A fifth of the tabs, although an idle connection's 11 to 15 KiB lie outside the heap, where a server has room for them |

## Wrong guesses

- **16 KiB for each connection.** It was 72 KiB on the HTTP port, and 179 KiB on the node's.
- **A pre-touched heap isolates the other memory.** An idle server returns its heap, so the resident size fell during some floods. The table uses the mappings outside the heap.

## Cost

- Each TLS record and HTTP/2 frame has its header read twice, which was not measured. A WebSocket fragment is copied.
- If over 16 MiB of authorized input is incomplete at once on the smallest server, which takes 500 to 1,000 uploads, the one that has gone longest without 16 KiB of progress is closed.
- A connection's first token is inside its first record, so until that is complete, it cannot be told from a flood. An independent tester of the fix (a model) sent 900 first requests of 12 KB at once, each in one slow record, to a server of 512 MiB: 223 were closed before their request was read, against none before. 300 passed, and so did 900 after one small request each. Lending them the authorized share was rejected, since it would triple what connections without a token can hold. Of slow uploads over HTTP/2 and WebSockets, 63 of 900 and 147 of 1,500 were closed, against 342 and 814.
- The idle state of TLS, and a partial record of a Java client with a token, are bounded only by the limits on connections. Garbage still makes the whole heap resident: the second row reached 478 MiB.
