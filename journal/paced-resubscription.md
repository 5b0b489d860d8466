# Repeating subscriptions behind the writes

## Problem

Under `gemline`, a failed server had 88,000 subscriptions. Each client ended all of its attempts in one task before it sent a write, and then sent every subscription at once. A server reads a connection in order, so later writes waited behind them. Without subscribers, a crash cost [141 ms instead of 430 or more](measured-failover.md).

## Options

| Option | Verdict |
|---|---|
| One message for all subscriptions of a shard | Not built. The server's work for each subscription stays, and so does the wait behind it. |
| The server queues subscriptions after decoding them | Not built. Cancellations, credit and history requirements would have to keep their order, and the queue needs its own limit. |
| A fixed rate in each client | No rate fits both one client with 100,000 subscriptions and 64 with 275 for each server |
| A fixed window | On a link of 50 ms, a window of 32 takes minutes for 100,000 |
| **Growing batches, clocked by a ping** | Chosen. It needs no change of the protocol. |
| The new primary names the logs that have changed | Not built. It is the only option that shortens the longest delivery, but it must hide the logs that a token may not read. |

## Design

A queue abandons its attempts by exchanging two lists, and ends them in steps. The first batch for a server has 16 subscriptions, and each next one a quarter more, so 275 take 8 round trips and 100,000 take 34. A batch waits for the previous one's pong, but at most 20 ms. Logs with an entry in the last second go first.

## Result

In the simulator, with 500 subscriptions, a new write follows 16 of them instead of all. **The latency on a real cluster was not measured by itself:** the one attempt ran on an overloaded machine.

The price is that an idle log's first new entry waits for a late batch.
