# HD2b: a partition raised a controller's timeout to minutes

- **Found by:** a review of the fix of [HD2](HD2-controller-on-a-slow-link.md) (a model), which caused it, and reproduced by a developer (a model).
- **Symptom:** A follower was cut off for 42 s, except for TCP handshakes, while a server with 16,384 shards crashed. It stayed unreachable for 10 s after the link had healed.
- **Cause:** The leader repeated its large batch on each new connection. Each thus counted as a transfer, and its timeout grew to 24 s and then 3 minutes, during which only TCP's retransmission could end the silence.
- **Fix:** A large message is sent only on a connection that has answered a probe within a second. That follower now returns after 0.6 s.
- **Cost:** After a reconnection, a large batch waits for the first answer and Raft's next repetition. A partition that begins during a transfer still costs one long timeout, if the previous transfer was slow or cut off.
- **Test:** `StalledFollowerTest.rejoinsSoonAfterAPartitionDuringALargeBatch`.
