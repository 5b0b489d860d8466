# C5: a large append was sent again and again on a slow link

- **Found by.** A review of the fix of [C2](C2-slow-link-read-livelock.md) (a model).
- **Symptom.** At 2 Mbit/s, beside ten small appends a second, a Java client needed 22 s for an append of 2 MB, and 49 of 222 small ones failed. An append of 5 MB failed after its timeout of 40 s.
- **Cause.** The client's ping waited behind its own frame, so it took the server for silent, reconnected and started over.
- **Fix.** While a client's frame of 64 KiB or more is arriving, the server sends a `Pong` every 200 ms. On the rerun, 2 MB took 8.6 s without a failure, and 5 MB took 21 s.
- **Rejected.** Counting the bytes that the client's socket accepts. The kernel can accept a whole frame at once, and released clients would stay unfixed.
- **Limits.** A request still waits behind the frames that precede it on its connection, so 45 of 212 small appends timed out during the 21 s. `client-stall-timeout` still limits one frame to 30 s.
- **Not built.** Passing an upload needs interleaved frames in the protocol, or a second connection. The client promises one connection per server. Nothing can pass the bytes that the kernel has accepted, so fragments would also need acknowledgments of their own, and a new protocol version. Either helps only other shards, because a client's writes to one shard take effect in order.
- **Test.** `SlowLinkTest.keepsConnectionWhileLargeEntryIsUploaded`.
