# Many logs on one browser connection

## Problem

Without TLS a browser uses HTTP/1.1, and opens six connections to a server over all of its tabs. Each live read takes one, so the sixth tab of the canvas blocked every save. The goal was ten tabs that follow 200 logs each, and still save.

## Options

1. **Multiplexed SSE, with `fetch` for saves.** One response carries all logs of a tab. The commit "Prototype many logs in one SSE response" has it and the benchmark; "Remove the multiplexed SSE prototype" removes both.
2. **A WebSocket** for everything. It does not count against the six.
3. SSE shared by all tabs through a `SharedWorker`. Not built: it would lift the limit on tabs, but keep the cost of `fetch` and a preflight request per log, and make every application serve a worker script.

Headless Chromium, another origin, three servers on one VM with 32 vCPUs and a load average near 40 from other work. Each tab follows 200 logs and saves 20 edits a second. Three alternating runs, in ms:

| Tabs | Transport | Saves completed | Save p50 | Save p99 | Delivery p50 |
|---|---|---|---|---|---|
| 1 | WebSocket | 100 | 4.8 to 5.9 | 8 to 18 | 5.3 to 6.7 |
| 1 | SSE | 100 | 7.6 to 10.4 | 14 to 22 | 6.5 to 8.6 |
| 5 | WebSocket | 500 | 4.0 to 5.5 | 12 to 15 | 4.4 to 6.2 |
| 5 | SSE | 500 | 9.4 to 10.0 | 22 to 33 | 7.9 to 8.7 |
| 10 | WebSocket | 1,000 | 4.6 to 5.6 | 12 to 18 | 5.3 to 6.4 |
| 10 | SSE | **0 of 1,000** | | | |

## Decision

The WebSocket. It costs five lines of proxy configuration, and a page cannot learn why a handshake failed.

The socket carries ordinary HTTP requests instead of a protocol of its own. It is a third kind of `Exchange`, so tokens, limits, draining and shared tails have one implementation, and a subscription is a live read. The price is base64 and SSE framing in each delivery, and one read per followed log every `sse-lifetime`.

## Wrong guess

The shared tails seemed to give one upstream subscription per log already. The test with ten tabs passed, but took 63 s: the count fell to 200 only when the live reads restarted. A reader behind a log's tail starts another one, and tails merged only into the newest, which was that one. Now any two merge when their positions meet. The test takes 7 s, and runs with a lifetime that cannot hide this.
