# HC5: a starting server with a fast clock ended valid subscriptions

- **Found by:** an independent tester of histories (a model).
- **Symptom:** A server whose clock was 2 h ahead started before the controllers. It refused valid tokens for good, with 401 or by ending subscriptions.
- **Cause:** The [cluster clock](cluster-clock.md) is the local one until other nodes have been read.
- **Fix:** A token that fails only by its times gets 503, or a disconnection that the client retries, until the clock is confirmed: the server has registered, and the clocks that it has never read could not put the time more than 10 s earlier.
- **Cost:** Meanwhile, a token that really has expired gets a temporary error too.
- **Limit:** A clock that is behind still accepts expired tokens until another node has been read. Such a server has no shard to serve, and it checks open connections again afterwards.
- **Test:** `TokenClockAcceptanceTest`.
