# What an idle tab costs

## Problem

An idle tab took 20 to 22 µs of a server's CPU each second: a read through five threads every 25 s, a new live read each minute, and two sweeps over all sockets twice a second. With 20,000 file descriptors, a server admitted under 6,000 tabs.

## Changes

| Cost | Now |
|---|---|
| Each tab read a silent log, to find a server that is cut off from its cluster | The gateway reads it, once for all tabs and together with a tenth of its other logs. After a timeout it ends the live reads, and the client's monitor does the rest. |
| A live read ended after `sse-lifetime` | On a socket it stays open. |
| Without those, a tab would ping every 28.5 s, and wake the loop each time | The gateway sends heartbeats in batches. Their ping frames also find a vanished tab, whose presence would otherwise stay. |
| A sweep for deadlines | It visits the sockets with a transfer, and a tenth of the others. |
| A sweep for revoked tokens | It runs when the keys have changed. |
| Fixed shares of the descriptors | HTTP uses what Java clients leave, up to 3/4. |

Two other ways to find a cut-off server were not built. The state of the gateway's connections does not show it, since its own server answers pings and believes itself primary. A sample of the logs finds a complete cut, but one that affects a single primary of 400 only after a minute or so.

## Result

The changes were measured together, in one run of 52 s after 90 s, with 14,000 tabs on a server of two cores and a busy machine: **3.35 µs** per tab and second, and 23.8 KiB of resident memory per tab.

| Thread | µs per tab and second |
|---|--:|
| Gateway, of which the heartbeats' writes are about half | 1.1 |
| Compilers | 0.9 |
| Server loop, mostly its ticks | 0.65 |
| Garbage collector | 0.4 |

The memory is the growth of the whole process, including compiled code and a heap of three to seven times its live data. It misses the target of 20 KiB. The descriptor limit prevented a run with 50,000 tabs, and the default limit of about 31,000 connections would refuse it.

## Memory

A heap histogram of 10,000 idle tabs showed 5.7 KB of live objects for each, which the heap's growth multiplies. About a sixth was the decoded query of the live read, which is now dropped when the response starts. The same run as above then gave **2.8 µs** and **17.5 KiB**. The growth of the heap varies between runs, so that change need not explain the whole difference.

The share of HTTP connections rose from 4% to 8% of the budget, which admits 62,000 connections and 51,000 live reads with a 4 GiB heap. Running reads gave up 3%, and Java connections 1%. Taking 1% from client sessions instead made a test's snapshot of sessions too small, and was undone. A Yjs tab has two open requests, so 31,000 of those fit.
