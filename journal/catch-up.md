# Catch-up

## Problem

A returning server must copy only what it lacks, resume after either end fails, and finish on shards that are never quiet.

## Options

| Option | Why not |
|---|---|
| Replay the source's write-ahead log, with a state transfer when that is too short | Two mechanisms, and the second, which matters most, runs least often |
| Exchange the last entry number of every log | 15,000 to 2 million digests for an absence of one second, and trims and deletes need a rule of their own |
| Copy whole files | Runs mix all shards, and it copies what the learner has |
| Keep the shard sequence with every stored change, and send those above the learner's commit sequence | Chosen |

The learner pulls. That puts the rate limit and the bound on concurrent shards where the cost is, and leaves the source without state, so any member can continue a transfer that another began.

## Epoch history

The first sketch kept each shard's list of epochs, to find where a returning replica diverges. It grows without bound, and must be transferred and checkpointed. A stream that starts at the primary's commit position makes it unnecessary: the follower either holds that position or needs a transfer, and after it epochs are compared record by record.

Discarding the whole uncommitted suffix on rejoin would be simpler still, and wrong: the suffix can hold acknowledged records whose commit the replica never heard of.

## Old disks

A disk that returns rolled back was to be wiped. Its committed records are still a correct prefix, so it only loses its standing in cold recovery, and catches up from where it is.

## Writes that outrun the copy

With one log at 120,000 appends/s, a restarted server had not joined after two minutes. One page of 128 KiB per round trip, from a source that sorts its memtable for each page, is slower than those writes, and so is a throttled rate.

| Option | Why not |
|---|---|
| Slow the writers until the learner converges | It makes users pay, and the primary is often not the source |
| Write the stream to disk beyond the gap | A second kind of uncommitted state in the storage |
| Grow each page by twice what the shard committed since the previous page, free of charge | Chosen: it needs no new message, and holds for any rate and round trip up to 2 MiB of growth |

The same run then had three copies after 9.5 and 14.8 s, with no save above 95 ms.

## Live saves during a rejoin

Runs of `rejoin` with 2 GiB, on VMs where all three servers share one disk. The rate includes two starts of the JVM.

| Step | MiB/s | Longest save | p99 before, during |
|---|---|---|---|
| Before (see [failure-detection.md](failure-detection.md)) | 85 to 112 | 109 to 181 ms | |
| `Throttle`, with a margin of 1 ms | 61, 73 | 51, 56 ms | 2.7, 16 ms; 5.3, 21 ms |
| `JoinGate` | 73, 90 | 26, 44 ms | 1.2, 14 ms; 11, 20 ms |
| A margin of 3 ms | 50, 88 | 37, 112 ms | 13, 23 ms; 20, 45 ms |
| The same with pages of 512 KiB | 75, 93 | 36, 55 ms | 4.7, 18 ms; 11, 28 ms |
| Pages of 256 KiB, and repairs keep 40% of the rate (5 GiB) | 111 | 48 ms | 3.1, 26 ms |
| No floor, but a margin of 10 ms for repairs (5 GiB) | 86 | 76 ms | 9, 36 ms |
| A margin of 20 ms, and the learner slows above syncs of 8 ms instead of 3 (5 GiB) | 120 | 60 ms | 3.4, 26 ms |

No rate met the p99 target, since a p99 sees anything that happens 1% of the time. On tmpfs it still doubled: each page reopens every run of the source, and the garbage of that costs the sources five collections of 3 ms a second. Throttling further only missed the target for the rate as well, so repairs have a wide margin. A fixed floor was wrong at 140,000 appends/s, where it delayed saves by 891 ms.

At 175,000 appends/s, the copy still pushes the two sources into overload for seconds, even at the lowest share. A share of 1/64 once commits were 50 ms late gave no clear gain in six pairs of runs (223 to 4,228 ms against 234 to 2,512 ms), and was dropped. The likely reason is that the backlog waits in the clients, where a commit latency does not see it.

The first `JoinGate` opened at once, because a learner's first attempt fails before its links are up. The gate has a price: copied shards stay on two synchronous copies until the last one is copied.

## Cheap pages

We had blamed the decoding of pages. `vmstat` showed more: a copy of 108 MiB/s read 700 to 800 MB/s from the disk, because each page reopened every run. An allocation profile then showed that the large arrays came from the network layer. A writer that a page had grown went back to the pool, where any client's connection took it, and the next page grew another.

Runs of `rejoin` on 8-vCPU VMs, one each unless listed. Each row includes those above it. The hosts took 1% to 20% of the CPU time, so only large differences count. Rows two to five shortened the absence, so the sources' merges raised the first figure.

| Step | MiB/s | p99 before, during | Notes |
|---|---|---|---|
| Before | 108 | 4.7, 35 ms | |
| Cursors stay open, and changes stay encoded in a reused buffer | 118, 116, 119 | 9, 69; 9, 75; 11, 69 ms | **Worse.** The smaller reads went through the page cache, which cost a sixth of a core in the kernel, probably for first touches of memory. The sources still allocated 70 MB/s. |
| Reads bypass the page cache, and large frames reuse their arrays | 116 | 16, 21 ms | Collections of up to 38 ms copied the cursors' new buffers |
| Scans pass their buffers on | 130 | 9, 15 ms | A collection of 3 to 8 ms every 2 s |
| The same without merges on any server | 128 | 6.4, 14 ms | So the learner's merges are not worth postponing. Not kept. |

A scan pins no file and no slab. It lapses when the storage releases either, which costs one reopening per flush. Pinning would have delayed the reuse of slabs exactly at peak load.

| Alternating runs | Seconds or MiB/s | p99 before, during |
|---|---|---|
| One server per machine, 3.2 GiB in single entries: before | 39, over 60, 37 s | 17, 24; 21, 33; 12, 20 ms |
| After | 41, 41, 46 s | 17, 17; 16, 17; 17, 14 ms |
| One machine: before | 106, 111, 116 MiB/s | 9.8, 41; 9.1, 32; 3.2, 27 ms |
| After, with later commits | 117, 137, 136 MiB/s | 17, 30 (the host took 11%); 5.2, 10; 4.5, 11 ms |

With one server per machine, a source reads 50 MB/s instead of 180.

The learner still decodes each change once, and writes it to its log, to a run and to a merged run. Writing pages straight into runs would save a pass and that garbage. It needs a second way to make the index durable, and was not built.
