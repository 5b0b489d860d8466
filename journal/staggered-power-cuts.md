# Staggered power cuts on separate machines

## Problem

In a *staggered cut*, four of six loaded servers lose power, then every node does, and all restart, one of the last two servers with an empty disk. Release `2684925` lost about 2,000 acknowledged appends that way, and left a tenth of the logs sealed. [Witnesses](witnesses.md), [fenced recovery](fenced-recovery.md) and [arbiters](controller-arbiters.md) must end it with no lost append, no sealed shard and no operator command. This check was designed from the promises and the user documents, independently of the implementation.

## Method

Eleven AMD EPYC virtual machines ran 6 servers (4 cores each), 3 controllers (2) and 2 clients (6). Two clusters of 240 shards shared the servers' and controllers' machines, one with default settings and one with `min-replicas=2`, so each fault tested both. The network is tunneled, with a round trip of 2 ms, and processor speeds vary between machines. The busiest servers used 91% of their cores when sampled, so the times are those of loaded machines.

Each cluster had two recorded workloads:

- `gemlog verify --bootstrap ADDRESSES --duration SECONDS`, which checked 20 promises.
- A separate open-loop driver, because most load of `verify` is on 32 logs. It sent 5,000 appends/s and 1,000 reads/s to 2,400 logs, ten per shard, with 480 subscribers. Two fifths of the appends had a Zipf distribution, and half of those were conditional. The timeout was 10 s, or 500 ms for a tenth of the appends. It also polled the status about three times a second.

At the end, the driver read every log through a new client and checked its record:

| Promise | Check |
|---|---|
| P1 | Each acknowledged append is at its number. No copy count is below `min-replicas`. |
| P2 | Numbers are dense. Each entry that was read or delivered is unchanged. |
| P3 | No append is stored twice, against its condition, or after a conflict or rejection. |
| P4 | A read includes every entry known before it began. Subscribers get every entry, in order. |
| P5 | Every append has an outcome, also if its timeout ends during an outage. |

The total cut followed the first loss by 1 to 6 s, and the fourth by 0.5 to 5 s. The four servers failed in two or three steps about 0.4 s apart, or at once and silently behind a partition. Each server's disk was emptied at least once.

| Run | Commit | Write-ahead log | Faults |
|---|---|---|---|
| 1 | `cf7f7bd` | Direct I/O | 12 staggered cuts, 5 of them silent; 2 total cuts after which a server or a controller stays off; with a controller off, a restart of a second one and then of a server; 3 crashes and 3 pauses (1 to 8 s) of one server |
| 2 | `55649a3` | Direct I/O | 7 staggered cuts, with a second total cut during recovery, an empty controller disk, a different majority of controllers afterwards, or late servers; 3 cuts with one survivor; 1 after which a server and a controller stay off |
| 3 | `55649a3` | `O_DSYNC` alone | The 12 staggered and 2 total cuts of run 1 |

## Results

No run violated a promise, sealed a shard or needed an operator command. Each ended at full strength.

| Run | `min-replicas` | Operations of `verify` | Driver's acknowledgments | One copy | Two | Three or four |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 1,463,527 | 2,653,737 | 0 | 120,260 | 2,533,477 |
| 1 | 2 | 1,426,751 | 2,660,347 | 0 | 122,726 | 2,537,621 |
| 2 | 1 | 980,258 | 1,928,286 | 30,939 | 71,858 | 1,825,489 |
| 2 | 2 | 1,013,490 | 1,916,149 | 0 | 72,451 | 1,843,698 |
| 3 | 1 | 964,241 | 1,996,253 | 0 | 123,849 | 1,872,404 |
| 3 | 2 | No verdict; see below | 1,997,743 | 0 | 126,749 | 1,870,994 |

- **Through the crashes and pauses of one server, all 947,204 acknowledgments had three copies.** The longest time without an acknowledgment on a shard was 623 ms.
- One copy occurred only in the three cuts with one survivor. With `min-replicas=2`, that survivor's disk was emptied once, and nothing was lost.
- Most acknowledgments with two copies date from the seconds in which two servers ran. Up to 3,701 followed the restart after a staggered cut, and up to 4,902 after a cut with one survivor. Shards reopen on the first two servers that are ready, and add a witness afterwards. A few came up to 14 s later. Those are probably retries, whose response reports the shard's smallest copy set; the record does not identify retries.

The times below run from the launch of the processes until the last of the 240 shards acknowledges an append. They include the clients' backoff of up to 500 ms, and the start of the server: in run 1, a median of 2.5 s and at most 4.2 s until it listens.

| Case | Samples | Seconds to service |
|---|--:|---|
| Staggered cut | 40 | 4.0 to 7.9, median 5.5; full strength after 6 to 20 |
| The same, and a controller stays off | 10 | 5.5 to 7.9 |
| The same, and the other survivor or the first four start 8 s late | 6 | 11.6 to 13.3 |
| The same, and one of the first four starts 15 s late | 2 | 19.1 and 19.9 |
| Total cut, and a controller stays off | 4 | 4.6 to 5.5 |
| One server fails, everything 1.5 s later, and another server stays off | 4 | 6.1 to 7.2 |
| The same, and a controller stays off too | 2 | 5.4 and 5.8 |

**After a lost disk, one more absent server delays most shards.** When one of the first four servers stayed off for 15 s, over half of the shards waited for it, although the other last survivor was intact. That follows from the [proof](../docs/recovery.md#recovery), which does not trust one disk after a power loss. They reopened by themselves when it returned.

## Repetitions

Both plans were repeated without `O_DIRECT`: that of run 1 on `6364956`, with 5,259,604 acknowledged appends, and that of run 2 on `8274ca6`, with 3,813,470. No append was lost, no operator command was needed, and `gemlog verify` found no violation.

### After eager removal and the new storage format

Commit `8bb1a03` also has the new flow control and the client's rollback detection. A model that wrote none of it ran 10 staggered cuts once, with default settings, without `O_DIRECT`, and with a new driver of the same design. The four servers failed in two steps, or silently in three cuts. The total cut followed the first loss by 0.8 to 5 s, and each server's disk was emptied at least once. At least 15 s of load on all shards preceded each cut.

**No append was lost, no shard was sealed, and no operator command was needed.** `gemlog verify` passed with 1,112,344 operations. The driver had 1,308,914 acknowledgments: none with one copy, 76,412 with two, and 1,232,502 with three or four. All shards returned to full strength after each cut.

While four servers were off, the status listed up to 72 blocked shards and named `admin declare-lost`. They reopened without it. The negative control below was not repeated.

## What went wrong in the check

**Runs 1 and 2 do not test the syncs of the write-ahead log.** These power losses drop unsynced writes in the page cache, but keep direct writes. A preloaded library was meant to remove `O_DIRECT`, and did so only in `open`, while the JDK also sets it through `fcntl`. This repeated a mistake of the [first black-box check](black-box-check.md). A negative control exposed it: with `O_DSYNC` removed too, a cut still passed.

With `fcntl` covered, the same control left all 240 shards of both clusters fenced and asking for a salvage. It was stopped before the final reads, so the driver's own checks have never been seen to fail. In run 3, `/proc/PID/fdinfo` showed `O_DSYNC` without `O_DIRECT` on every server.

**One of the six `verify` processes hung before its final reads.** A thread dump showed an HTTP/1.1 read of large entries waiting in `HttpTransport.sendRequest`. The JDK's request timeout ends with the response headers, so a server that loses power during the body probably left it waiting. For that cluster in run 3, only the driver's record was checked.

Not covered: torn blocks, a drive's volatile cache, rolled-back disks, five controllers, and a server that is absent for longer than `repair-delay`.
