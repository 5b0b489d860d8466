# The client's state machine

The client must keep pipelines in order across failover, never call a write rejected if it may take effect, and cost about 1 µs per operation. Only the last section holds measurements; the other choices were made by reasoning, and their alternatives were not built.

## Failures are exceptions

A sealed result type would make the four outcomes explicit, but `append(...).join()` would then ignore a lost write silently. So only success completes a future normally. The exceptions have no stack trace, because conflicts are common.

## Requests wait for the server's Hello

The protocol lets requests follow the client's Hello at once. But a paused server's kernel still accepts the connection, so every write to it would end as unknown. Waiting costs one round trip per connection, makes those writes certainly rejected, and supplies the server's clock before the first timestamp.

## Resending

- Resending the queue at each refusal is quadratic, since every successor is refused too.
- Resending each write as it is refused may never converge: new writes keep arriving behind unprocessed ones.
- Chosen: stop at the first refusal, wait for the remaining answers, and restart from the head. That alone is still quadratic under lasting overload, so a window halves at each such round and grows by one per result. A test that refuses every hundredth message holds 10,000 writes under 5 attempts each.

## Predecessors are chosen on the caller's thread

The first plan chose them on the loop. That has a race: the conflict of one append can arrive while its successor is still in the hand-off queue, and the successor then succeeds after a rival's entry. Remembering failed appends for a while does not help, because the usual retry after a conflict expects exactly the same number. Only the caller's thread knows whether the earlier future had completed.

A smaller race remains in any implicit rule: the future can fail between the application's check and its next call. `AppendPipeline` names the predecessor explicitly and closes it.

## Only a pipeline names a predecessor

The implicit rule above was later removed. With two editors on one client, `appendIf(k)` was chained to the other editor's stale `appendIf(k - 1)`, and reported a conflict at entry `k`. The calls are identical to those of one writer whose first append lost to a rival, so no rule can tell them apart. We considered chaining by thread, which fails for callbacks because all run on the loop, and not chaining after the client has reported `k`, which fails when the number arrives by another path. Either would keep neither guarantee fully. Plain conditional appends still apply in call order. The rule was [restored](N12-chained-appends.md) before any release, because programs rely on it.

## Successors of a write that timed out

Failing every later write to the log would not prevent gaps, since the application can submit another just after the failure, and it would harm unrelated users of a shared client. So unconditional successors proceed. A conditional one keeps naming its predecessor, whose receipt stays retained, and the primary decides.

## Cost

Deadlines use one alarm and a rare scan instead of a timer per request. The hand-off is a list under a lock, with one loop task per batch.

Measured with a throwaway program against a server in the same JVM that answers without storing: loopback, 256-byte entries, at most 5,000 outstanding, JDK 25, a 32-core machine at load average 7. One process ran four rounds of 2 million operations of each kind, the first including JIT warm-up.

| Operation | Rate per round, million/s | Loop CPU, ns each | Caller CPU, ns each |
|---|---|---|---|
| Append, 15,000 logs | 0.66, 1.01, 1.33, 1.03 | 1435, 970, 723, 955 | 604, 510, 318, 449 |
| Delivery, 30,000 subscriptions, one entry per message | 1.55, 1.49, 1.49, 1.52 | 632, 666, 665, 651 | |

The threads were not pinned. Caller and loop together take 1.0 to 1.5 µs per append after warm-up, without garbage collection threads. No profile has been taken.
