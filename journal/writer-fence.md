# The writer fence

## Problem

A producer's epoch belongs to its token's subject, and a delete forgets it. An independent tester (a model) handed a log from `pod-a` to `pod-b`, and `pod-a` kept appending. A condition on the last entry number does not help against a writer that omits it.

## Where the epoch is

None of the rejected options was built.

| Option | Verdict |
|---|---|
| A field of the log's state | The index slot has no spare bits, so every log would pay, or fenced ones would need a further map in the checkpoint. |
| A hidden log, as for [snapshots](snapshots.md) | It outlives a delete by itself, but every write would look up a second name. |
| A property of the summary, which a delete keeps | Chosen. Storage already stored the properties of any reset. A write names its epoch as an expected property, so the request's encoding is unchanged. |

## A conflict, not a refusal

Refusing without a record is cheaper. But a deposed primary has an old epoch, and would tell the rightful owner that it is fenced, and a fence that is still uncommitted can disappear. So a fenced write is a record, like any conflict.

## Issuing an epoch

A receipt stores only an outcome and a last entry number, so a new primary could not tell a retry which epoch it had got. The client therefore names the epoch, and the write conflicts unless that raises it. A conflict returns the current epoch. That costs a fence two round trips, needs no `read` permission, and lets a restore use the same write.

A salvage can lose epochs that writers still hold. Entry numbers already jump after a loss, so the epoch of such a name jumps with them.
