# Serving the stock HTTP clients without loss

## Problem

The stock Durable Streams producer never repeats a request after a 5xx status or a network error, and the stock Yjs provider never resends an update. One failed request hides all of an editor's later edits. The API had been designed for a client that retries: it refused early and clearly, and reset its connections at SIGTERM.

`testing/web/stock-clients.test.ts` runs the real clients behind nginx 1.22. Against commit `2684925`, 20 editors who typed every 20 ms through a rolling restart reported 213 errors over HTTP and 329 over HTTPS. They now report none. The first version of that test typed every 100 ms and passed on the old commit: all editors shared one timer, so few requests were ever open.

## Draining

| Option | Result |
|---|---|
| Refuse new requests with 503 | The producer loses them. Not built. |
| Close the listener, then finish open requests | Connections in the accept queue are reset after the proxy has sent its request. In a Python model with two looping clients, 23 requests were reset in 100 stops, although the server emptied the queue just before it closed. |
| Bind the listener to an absent interface | Linux refuses new connections and keeps the queued ones: 0 resets in the same model. **Chosen**, with a close as the fallback. |

Closing an idle HTTP/1.1 connection races with its next request, and the protocol has no remedy. So for the 5 s in which balancers react, every response ends its connection. Only a connection that stays idle throughout is exposed.

The price is a slower stop: 7.2 to 8.2 s under HTTP load, against 1.0 to 2.6 s. A server without recent HTTP clients skips the delay.

A crash cannot be drained. The documented nginx configuration repeats requests that have producer headers, and a test kills each server under it.

## Readiness

| Option | Result |
|---|---|
| Registered, as before | Ready about 0.1 s after the port opens, whether or not it has rejoined |
| The cluster is at full strength | Every server becomes unready when one stops. Not built. |
| A member of all its shards | An orchestrator that starts servers in turn never starts the second. Not built. |
| The same, kept once reached, and without shards that lack a running member | **Chosen.** Ready after 1.6 to 2.0 s in a rolling restart of three servers with downtimes of 25, 0 and 15 s; all 24,881 appends succeeded. |

One such run of the old commit had no failure either, so the test asserts on the shards' strength at the moment of readiness, and not on errors.

## A provider that reconnects

It reuses its producer id and epoch from sequence 0. The server used to end the epoch at the provider's disconnect request, which may be lost: 4 of 9 updates were then stored.

| Option | Result |
|---|---|
| Answer a repeated sequence 0 with 403, so that the provider claims a new epoch | By the client's source, two pipelined batches can claim one epoch and then share a sequence. Not built. |
| Ignore the provider's producer headers | Simplest, but every repeated request is stored twice. Not built. |
| Confirm a duplicate by its content | **Chosen.** The disconnect then changes nothing. Until it passes its old sequence, each update of a reconnected editor costs a conflict and two reads more. |

The client's source showed two more faults. It takes any 403 for a stale epoch and any 409 for a gap, so an append to a closed log was repeated without end.

## Size limits

The producer sends its batch once it reaches 1 MiB, so a batch is up to 1 MiB of values, as many commas, and one more value. With 8 MiB for that value, the limit is 10 MiB and 2^20 entries. It fits the released frame of 16 MiB, and the released client read two such entries after a real rolling upgrade. Splitting a large body into several entries was rejected: a page could then end within a Yjs update, which the provider cannot parse.

A million entries must never become a million objects. The gateway marks their bounds in a bit set, and subscribers get a long batch in pages from the storage.

With only the limits raised, a live reader needed 12 s for an 8 MiB update, and once had not received it after 40 s. The stock parser rescans an incomplete line for every chunk of input, and the transfer timeout applied to the whole event. Long base64 now spans lines, and each 512 KiB restarts the timeout. The same test then took 1.5 to 1.7 s. On servers of 512 MiB, 12 simultaneous updates of 8 MiB were stored in 2.5 s, and 20 live editors had one of them after 3.7 s.

## Text in server-sent events

Refusing an append that ends within a character would break clients that stream bytes. Withholding the whole entry could stall a reader for ever. So the response carries the incomplete bytes over to the next event, and a new response reads them back from the log.
