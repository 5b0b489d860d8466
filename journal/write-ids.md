# An id for every write

## Problem

Only appends had an identity. Each other write of the browser client had [a condition of its own](late-duplicate-writes.md), which excludes a late attempt once the write has been undone. A condition cannot say who made it false. A retry whose first attempt had succeeded read the new version and [wrote again](retry-after-lost-response-applies-twice.md), and two writes had [no usable condition](late-write-recreates-deleted-log.md). Conditions also cost one or two reads for each call.

## Options

| Option | Verdict |
|---|---|
| Report an unknown outcome if the version changed while an attempt was unanswered | Rejected. Every failover during a write would fail it, and a fork still has no condition. |
| A producer for every kind of write | Rejected. Producers are properties of the log, and end with the delete that a late attempt must not undo. |
| One random id for each call, stored for the horizon | Rejected by arithmetic: at 160 bytes for up to 3 minutes, 10,000 deletes a second take 288 MB. It also orders nothing. |
| One session for each client and shard, with a window of calls | Rejected. The calls to different logs overtake each other, so the highest number would exclude none. |
| **Writers that make one call at a time, from a pool** | Chosen. A shard keeps one outcome for each writer, and a client has as many writers as concurrent calls. |

## Design

A writer is a client session of the shard, so checkpoints, transfers, splits and the horizon needed no change. A record has a second receipt for it.

A gateway turns a request into several writes and reads, and some responses follow from a read alone, such as the 404 of a delete. Remembering only applied writes would leave the first attempt of such a call alive. So a retry starts with a *resolution*: a record without a change, which excludes all lower attempts and returns the result of one that completed. The request then runs as if it were the first, and no route has to recognize a duplicate. A call without a fault has no resolution.

- A fork can outlast the horizon. Each of its pages renews the session, and a session with an attempt of the call proves that no later one was forgotten.
- A registration is harmless to repeat, so it is tested against the session but creates none. Otherwise a wave of page loads would fill the table.
- The date comes from the server's greeting, since a page's clock may be hours off. A refusal corrects it.
- After an unknown outcome the writer stays with that log, and the next write to it begins with a resolution. An append has no id, so it registers again.
- The controllers already had a compare-and-set. They add the ids of their last 4,096 changes, and say so if the outcome may be forgotten.

## What went wrong

Superseding an attempt also stops its fork. The client used to leave a server that took over 750 ms, while the abandoned copy went on and finished. With ids, a large fork might never end. The first remedy exempted forks from the timeout, and probed the server from the client. Two tests that withhold one request then hung. The server now reports progress after each read of the log that succeeds.

## Cost

- A retry takes one more commit. A call without a fault saves one or two round trips, and needs no `read`.
- A write other than an append is reported as unknown if its attempt was unanswered and the client then stays offline beyond the horizon.
- The client's writes to one log wait for each other, so a save waits for an earlier snapshot of its log.
- A writer takes 160 bytes in each shard that it has used within the horizon.
- Protocol and disk format 4. A new client needs upgraded servers, since older ones ignore the header.

## What remains

An append whose outcome is unknown can still take effect after a later trim, close or snapshot of that client. Giving it an id would put a digest on the path of every save.

The tests are `WriteIdScenarioTest`, `RuleChangeRetryScenarioTest` and `client-write-ids.test.ts`.
