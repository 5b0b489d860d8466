# Deleted names leave the heap

## Problem

A name's entry numbers are never reused, so a deleted log kept its slot of the index. An independent tester (a model) created logs until the cluster refused them, and deleting them freed nothing. Logs with unique names and a TTL do the same, more slowly.

## Options

| Option | Verdict |
|---|---|
| Forget the names, and start every unknown name above the shard's highest forgotten number | A new log would no longer start at 1, and a creation that expects 0 would conflict, for every tenant of the shard. It also forgets writer epochs, and the deletes of the change feed. |
| The same, only for the names in a replicated Bloom filter | The same conflict, at random |
| A compact table in memory, of about 14 bytes a name | Only postpones the limit |
| Drop the slot, and load the last delete from the runs before a request | It never blocks the loop. But about 50 call sites read a log's state synchronously, among them repair and salvage, and each one that missed the load would reuse numbers. |
| A memory-mapped table | Random writes wait for the kernel's writeback, and a full disk becomes a signal |
| **Sorted pages in the merged index file, read synchronously behind a Bloom filter** | Chosen. The index stays complete behind three methods, so no caller, message or replicated state changes. |

The merge of index files already builds each replica's table on a worker, so it writes the pages. A filter per page never needs to grow, and each merge can choose fewer bits, which bounds the memory.

## What it costs

- A request for an evicted name, and about 1% of those for unknown names, read 4 KiB on the event loop. Names are evicted only above an eighth of the capacity, or when the index is full, so most servers never do that. It was not measured on a real disk.
- Memory can no longer restore these rows, so each page is written twice. A server that can read neither copy stops. Its next start treats that like other damaged metadata.
- Each merge rewrites all pages, 40 bytes a name, and a start reads half of that.

## Two traps

- An update omits an unchanged summary. If a fenced log was recreated during the merge that evicted it, a restart would have lost its writer epoch. The first update after a delete now repeats the summary.
- Removing slots in their order empties the start of a table. Shrinking it then puts more logs into its end than fit. The removals are ordered by other bits of the fingerprint.

## On a running cluster

Three servers with a `log-index-size` of 1 MiB were filled until they refused new logs, and emptied, four times with new names and a pause of 6 s. Each round created 17,000 logs. After all three were killed and restarted, an append to 5,000 of the deleted names got the number 2 in each.

## 7.5 million logs

`gemlog bench failure large-restart --set logs.count=7500000`, with 4 GiB heaps on 12 cores of a busy machine, needed no change. In one run, the save p99 was 6.6 ms, and the killed server was ready 4.2 s after its start, with its files evicted from the page cache. Three copies returned after 5.9 s.
