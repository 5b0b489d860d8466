# Opening a cold document

**Problem.** Only the storage engine had been timed, at 87 to 140 ms per 100,000 entries. The first end-to-end benchmark, `gemlog bench cold-read`, gave 313 to 483 ms through the Java client, and the servers read 81 to 94 MiB for a document of 34 MiB.

All figures are from 8-core VMs, with 3 servers of 2 cores, for five documents in the order in which they were opened.

## Roofline

| Resource | Cost of one document |
|---|---|
| Disk: 34 MiB with direct reads, at the 1.0 to 1.6 GB/s of `dd` with 256 KiB requests | 22 to 36 ms |
| The same through the page cache, at 260 to 390 MB/s, since the VM's host backs new pages on demand | 90 to 140 ms |
| Loopback: 27 MB, which took 13 ms of `send` | 13 ms |
| Worker, server loop and client, if they overlap | Below the disk |

The page cache alone would have used the whole target.

## Steps

| Change | Java read, ms | Subscription, ms | HTTP, ms |
|---|---|---|---|
| None | 483, 429, 437, 321, 313 | 357 to 541 | 331 to 742 |
| 1. Read-ahead, direct reads of exact ranges, one run at a time | 230, 270, 293, 141, 183; 236, 249, 254, 169, 162; 206, 169, 201, 103, 112 | 87 to 207 | 139 to 402 |
| 2. Entries stay in their wire encoding | 157, 172, 137, 90, 87; 137, 151, 166, 59, 56 | 61 to 161 | 115 to 420 |
| 3. The array of a frame that spans reads is reused | 160, 145, 186, 90, 96; 168, 179, 147, 68, 62 | 61 to 152 | 151 to 369 |
| The same code, after 1,000 other logs were opened | 61, 61, 71, 63, 61; 71, 62, 68, 51, 53 | 68 to 100 | 89 to 140 |

1. The three parts went in together, so their times are not separate. Direct reads alone account for the disk bytes, which fell to 35 MiB: the kernel's read-ahead was 8 MiB, and each run holds only a slice of the document. Before, each page also searched every newer run; now the chunk summaries in memory say where to start.
2. A worker had made five objects of each change, and the loop encoded each entry again.
3. No gain is visible here. It stays because it removes up to 2 MiB of garbage per page, and per hop of a 1 MiB entry.

**The first three documents were always slow.** The guess was the disk, or a cache in the VM's host. A second benchmark process on the same servers gave 131, 79, 72, 61 and 61 ms, so it is cold code, once in the client and once in each server that is a document's primary. The benchmark now reports those first reads separately.

## Read-ahead in the server, or pipelining in the client

Several pages in flight would help neither a subscription nor an HTTP client, which asks for one page after the other, nor released clients. Read-ahead serves them all, so it came first. It still leaves the server's loop idle while the client decodes, so the client now also reads the two halves of a long range at once.

Three clients ran alternately against the same servers, on two VMs. Each figure is one run, in ms, and the first column has the median of five documents.

| Client | With compiled code | Its very first read |
|---|---|---|
| One page in flight | 65, 38, 57, 70, 49, 47 | 122, 74, 213, 89, 96, 85 |
| Two halves | 43, 40, 42, 51, 52, 47 | 91, 78, 74, 64, 98, 90 |
| Two halves, in pages of 256 KiB | 54, 47, 58, 78 | 91, 110, 94, 87 |

Two halves gain about 15%. Smaller pages were tried because a subscription, which uses them, was at times faster than a read; they only added round trips.

A server's first long read remains slow. Its first page takes 22 to 35 ms instead of 6, presumably to load classes and link lambdas, and later ones stall for up to 10 ms. Running a read at startup would remove the former, and was not built.

**Costs.** A reader that stops after one large page wastes two pages of reads. A subscription reads up to 43 MiB, since a segment of unexpectedly large entries discards those after it. Direct reads are never cached, so a large document that many open at once is read from the disk for each of them.

## Small reads

On `gemline` scaled to 3 servers (12,000 appends/s, 1 million logs, 25,000 of them active), a server answered 78% of its reads from the memtables, 14% from `ReadCache` and 8% on a worker. Five of those 8 points are the workload's uniform reads of idle logs, which no cache can hold.

| `read-cache-size` | Reads on a worker | Server cores, three alternating runs | Read p99 |
|---|---|---|---|
| 32 MiB | 8% | 2.96, 2.80, 2.87 | 12, 22, 15 ms |
| 0 | 24% | 3.03, 3.24, 3.09 | 12, 14, 13 ms |

The cache saves CPU and no latency at this load, and stays.

Bloom filters would not help a tail read. The index has the sequence of the log's last change, and the summaries bound the sequences of each chunk, so the first run that is read has the entry. They would spare a read of old entries the newer runs that lack the log, but those are under 1% of `gemline`'s reads, and RocksDB with filters and tiered runs was no faster at them: see [sorted runs](sorted-runs-and-index.md).

**Dropped.** Decoding a chunk's directory was 20% of a worker's read. Skipping over the summaries, and decoding only those that the binary search visits, made it 13%. That is about 1% of a server, for a second copy of the format.
