# Applications built from the manual

Can a backend team build on feeds, versions, forks and tenants without reading the source? An independent tester (a model) wrote a chat with paging, a version history with forks, indexers, a fenced writer and a tenant's removal, in TypeScript, HTTP and Java. It used the manual, `--help` and the clients' declarations, and checked every result against its own record.

The runs used commit `c52d1026`, TLS, tokens, and four or five servers on four shared cores. They lasted ten minutes in all, under kills, pauses and restarts of servers and of the controllers' leader, 58 network cuts, an added server and splits.

| Checked | Count | Wrong |
|---|---|---|
| Chat messages; pages read backwards | 142,183; 64,893 | 0 |
| Named versions; forks | 6,578; 1,154 | 0 |
| Final states of an indexer: polling, live or partitioned | 12 | 0 |
| Prefix deletions | 726 | **2** |
| Logs; versions after a restore, with a server killed during the export | 1,485; 3,138 | 0 |

After `admin erase`, the servers' files held a removed tenant's log name, as documented, but none of its entries, snapshots or version names.

## Finds

All three are requests that wait in a paused or cut-off server, and run when it returns. None occurred without that fault.

| Find | Repeated |
|---|---|
| A revoked token creates logs after `delete --prefix`, and reads entries written after its revocation. | 9 of 9 pauses |
| A browser client's first append to a log succeeds through its standby server, and the log is deleted. The abandoned request then creates it again, empty. This caused the two wrong deletions. | 3 of 3 pauses, 6 of 6 cuts |
| Other calls of that client run twice. A late `discardSnapshot` **deletes a newer version** of the same name and position, a late `putSnapshot` restores a discarded one, a late `fence` locks out the only owner, and a late `setQuota` undoes a later one. | 4 of 4 pauses; without `setQuota`, 3 of 3 cuts |

The second may explain the log that [once outlived a deletion](histories-under-suspensions-and-splits.md), but that is not proven.

**The wrong guess** was that a deletion misses a log when its shard fails over or splits. 555 deletions under kills and pauses showed nothing, 53 of them with a fault aimed at the deletion itself. The fault has to begin earlier, during the log's creation, and end after the deletion. Random faults rarely do that, and "pause, call, undo the call, resume" does it every time.

The manual had two errors: its recipe for removing a tenant lacked a quota of 0, and it claimed that an offset is refused on a log of another name.

Of about 21,700 changes to logs that were repeatedly deleted and recreated, 23 appends ended as unknown, although the delete had completed before the call. The manual permits that.

## After the fixes

With the fix of [revocation](revocation-at-a-paused-server.md), the first find repeated in 0 of 7 pauses. With that of [late duplicates](late-duplicate-writes.md), at `19114a57`, the second repeated in 0 of 8 faults and the third in 0 of 6.

Those reproductions may now stop a call at its preliminary read. So a further run made 62,874 short sequences of calls, most of which undo a write at once, under 40 cuts and then pauses and kills. None left a wrong state, and neither did the TypeScript applications beside it, with 243 prefix deletions. The sequences were not run on the unfixed programs.

## Times

Milliseconds, p50 and p99 of 300 warm requests, in one run on a machine with a load average near 80. The tails say little about the product.

| | Java | TypeScript | HTTP |
|---|---|---|---|
| 50 messages backwards, anywhere in a million | 0.6, 9.3 | 1.5, 8.4 | 1.8, 8.0 |
| Search by time in a million entries (target: 10) | 1.3, 12.6 | 2.0, 10.8 | 1.6, 11.9 |
| Empty poll of the feed, 100,000 logs on 36 shards | 1.8, 11.0 | 2.5, 9.4 | 2.4, 9.4 |
