# Where security lives

## Problem

Anyone who reached a port could act as a node or an operator, and a few clients could exhaust a server's memory. The fix had to leave the plaintext hot path and the simulator alone.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to check | In the production runtime, in front of the node. It handles a connection up to its `Hello`, then installs either the node's handler or an authorizer that wraps it. An unlisted message type is refused. | Checks in `ClientSession` and `Controller`: two places, a branch for each plaintext request, and a new message would be permitted by default. The price of the choice is that the simulator does not run these checks. |
| Token format | JSON Web Token with HS256, so that services in any language can issue one | A private binary format. Public-key signatures would keep issuing rights off the nodes, but a node already has all the data. |
| What makes a node | A certificate from the CA with the cluster id as its OU | Any certificate from the CA: a company-wide CA would make every service a node. |
| Relay and HTTP gateway | They authorize their own clients and present the node certificate | Forwarding tokens: the gateway shares one client among all users. |
| Expiry | Close the connection. The client's failover path already resumes writes and subscriptions exactly once. | A refresh message, which adds a protocol state to save one reconnection for each token. |
| Client ids | Hashed with the token's subject | Relying on the ids' randomness alone. Binding has a trap: a retry under another subject finds no receipt and is applied twice, so the client ignores a token that changes the subject. |
| Heartbeats during a rotation | One tag for each key, bound to the recipient | One tag. With the newest key, a node that lacks it hears nothing; with the oldest, so does a node that has removed it. Either causes a false failover. |
| Buffer overflow | Disconnect the client that holds the most | Refusing the next allocation, which punishes whoever comes next. |

## What failed

- **Bounding socket buffers was not enough.** With a 192 MiB heap, 200 clients that asked for 1 MiB entries and did not read killed the server with `OutOfMemoryError`. Each connection could run 8 storage reads, whose results belonged to no buffer yet. `max-running-reads` bounds them over all connections, and the test now passes.
- **Netty builds a context from a key and a certificate that do not match.** A reload between the two copies of a renewal would have failed every handshake. A node now runs a handshake with itself first, which also finds a wrong host name or CA at startup.
- **The first measurement measured the generator.** At 100,000 appends/s on 2 cores its pacer fell up to 6 s behind, and plaintext p50 ranged from 10 to 200 ms. `gemline` ran at 8,000 appends/s. The medians of nine runs (eight for the JDK on `append-only`, since one found its port in use):

  | Save p50 / p99, ms | Plaintext | BoringSSL | JDK |
  |---|---|---|---|
  | `append-only` | 51 / 541 | 139 / 1,139 | 610 / 2,093 |
  | `gemline` | 11 / 93 | 28 / 140 | 34 / 524 |

  The order was the same at 40,000 and 3,000 appends/s, where `gemline` had a p50 of 4.6, 11.5 and 33.8 ms, so the command ships BoringSSL. The client library does not depend on it, because it is native code for five platforms.
- **CPU time says little about the cost.** A slower loop forms larger batches, so the servers used fewer cores with the JDK's TLS on `gemline` than in plaintext. The cost shows as latency, and probably follows the number of frames rather than bytes: 64 clients with small frames suffered more than 4 with large ones.
- **A rate search was a poor measure of the peak.** With one client event loop, `append-only` collapsed to 100,000 to 123,000 appends/s when 200,000 were offered, with or without TLS. Two loops and a backlog of at most 10,000 gave 242,000 to 267,000 on the same VM, on a slightly later commit. The causes were not separated.
