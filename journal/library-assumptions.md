# Assumptions about libraries and platforms

## Problem

The tests exercise our code on one CPU, one browser and loopback. An independent reviewer (a model) compared what the code since `4cc2db7` assumes of Yjs, Netty, the JVM, browsers and Kubernetes with their source and documents.

## Mismatches

| Assumption | Fact | Effect | Evidence | Change |
|---|---|---|---|---|
| Updates of versions 1 and 2 decode to independent values | Yjs's `UpdateDecoderV2.readBuf` returns a view of its input. So do both versions for a `Uint8Array` inside an object or array. | After a load from a snapshot, `value.buffer` was the whole snapshot. A local write to such an array also changed `StoredDocument`, whose next snapshot published bytes that no entry had. | A later reader got the overwritten bytes in all three cases. | `StoredDocument` copies each update, and the application's document decodes snapshots with a `readBuf` that copies. |
| A JVM refuses an ahead-of-time cache that it cannot run | JDK 25 stores adapters as machine code, and checks no CPU features (JDK-8388703). | A cache in an image crashed nodes with `SIGILL` on another CPU. | 25.0.3 loaded 457 adapters from an AVX-512 machine under `-XX:UseAVX=0`. A cluster [hit the crash](ahead-of-time-cache.md) independently. | `-XX:-AOTAdapterCaching` |
| An `EventSource` continues a change feed by itself | It repeats its URL with the last `id`, which a cursor of over 6,000 characters lacked. | With `cursor=now`, it skipped the changes between two responses. Otherwise it repeated changes. | From the code. 13,000 nearly empty shards gave only 5,286 characters. | Such an event has the id `cursor-too-long`, which gets 400 as `Last-Event-ID`. |
| A controller that answers `/health` may count as ready | It answers before it has caught up, and CoreDNS caches a pod's address for up to 30 s. Disruption budgets ignore `minReadySeconds`. | A rollout or drain could stop a second controller early, which delays failovers. | From the documents, and in the simulator. No Kubernetes cluster ran. | A controller's `/ready`, and `minReadySeconds: 45` for both StatefulSets |
| Each handler consumes the shared receive buffer before it returns | Netty's `ByteToMessageDecoder` keeps incomplete input in that buffer. | Without TLS, a controller answered a request that was split within a line with 400 or a binary frame. It also corrupted a connection's first frame if that was split within four bytes. | 3 of 4 split requests failed. | The detector copies its input. The other handlers of that buffer already did, or consume it. |
| IndexedDB keeps a committed edit | Browsers default to `relaxed` durability, and may evict an origin. | A power loss can lose the last seconds of offline edits. | Chrome's documentation | The manual states the limit. |

Version 2 also changes the JSON of embeds and format attributes: an unpaired surrogate becomes U+FFFD, and a key `__proto__` is dropped. A fix needs a snapshot encoding of our own, so the manual states this limit too.

## Options that failed

**Strict durability loses more than it saves.** No save waits for IndexedDB, so it looked free. But strict transactions queue behind the disk, and Chromium aborts those that have not started when the page unloads. An offline page made 100 edits, one per task, and then reloaded or closed, three times each, on a busy machine:

| Durability | Delay added to each `fsync` | Runs that kept every edit | Edits kept in the other runs |
|---|---|---|---|
| `relaxed` | 0 | 6 of 6 | |
| `relaxed` | 20 ms | 6 of 6 | |
| `strict` | 0 | 1 of 6 | 18 to 36 |
| `strict` | 20 ms | 0 of 6 | 4 to 13 |

Reloads are far more frequent than power losses, so the provider now requests `relaxed` explicitly. It later added [a strict write each second](yjs-power-loss.md).

**Having a leader does not make a controller ready.** One with an empty disk follows the leader as a learner first. When the simulator stopped another controller at that moment, the group decided nothing. `/ready` therefore requires that the leader's latest probe result lists the controller as a voter, and has no entry that it lacks. No pod is ready before the bootstrap, which cannot deadlock: the pods start in parallel, and their Services publish unready addresses.

## Wrong guesses

- A reload would abort a queued or large IndexedDB transaction. With `relaxed`, Chromium kept the edits in 57 of 57 reloads and closes: documents of up to 3 MB, bursts of 100 edits, and edits in `pagehide`.
- The Service `gemlog-http` would set `http-port`. The settings ignore such variables.
- A partition's datagram would refer to a reused buffer while it waits for another loop. It is a copy.

## Not checked by experiment

Firefox, Safari, the back/forward cache, throttled timers, the container image, the shaded jar, the collection forecast and the boot marker.
