# A server's pause was blamed on an upload

- **Found by:** one CI run of about ten. In "bodies beyond http-buffer-size wait, and need no retry", one of six uploads got 408 `slow-sender`.
- **Cause:** While memory is short, an upload may make no progress for 2 s. That time included pauses of the server itself. Stopping the server for 2.5 s gave the same result in four of four runs. The failed run left no record of a pause, so a stall of its sender is not excluded.
- **Fix:** When the sweep of the deadlines is over half a second late, the short timeout does not apply for the next 2 s.
- **Cost:** A loop that keeps pausing for that long frees the memory of a slow sender only after the ordinary 20 s.
- **Test:** "a pause of the server during a shortage is not blamed on the senders" in `socket-memory.test.ts`. The earlier test now shares its helper, which opens all six connections before the first upload.

## It failed again

At a load average of 270 on 30 cores, the first two of the six uploads got 408. So the server's pause was not the only cause. The test encoded all six requests without yielding, which stops the uploads that it has started: for 0.1 s on a free core, and for 0.75 s on one shared with nine busy processes. A stall of 2 s was not reproduced, so this cause is likely, not proved. By reading, a body that has waited for memory restarts its timeout in the task that admits it.

The helper now yields after each request. Its assertions and the server's limits are unchanged.
