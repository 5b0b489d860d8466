# Suspensions and hedges on noisy machines

## Problem

Both were tuned on one machine. On separate virtual machines, whose hosts pause them independently, a healthy server is often silent for tens of milliseconds. Each reaction to that costs work, and might make the next silence more likely.

## Method

48 servers ran on 16 machines of 4 cores, at `451a579e`, under `fleet` at 18,000 appends/s and 6,000 tabs. Three runs with the defaults alternated with three that had `--min-suspension-timeout 400ms`, which disables suspensions for silence. Each was a new cluster, measured from 65 s after its start: 30 s without a fault, and then four faults of 3 s. In every run, half of the tabs had a generator that was patched to open no second socket and to send no hedge. No run had an error or a wrong answer. Times are in ms, and [the bare save](where-the-time-goes.md#method) is the machines' own.

## Suspensions

| Java clients | With | Without |
|---|---|---|
| Suspensions in 30 s without a fault | 10, 10, 11 | 0 |
| Save p50 without a fault | 12.5, 12.4, 15.6 | 13.9, 12.2, 11.0 |
| Save p99 | 64, 51, 75 | 53, 52, 45 |
| The bare save's p99, in the same seconds | 45, 32, 58 | 33, 29, 27 |
| Longest save | 274, 195, 262 | 215, 281, 243 |
| Longest save in a pause, two in each run | **156, 112, 177, 177, 154, 131** | 483, 479, 442, 477, 582, 430 |
| In a pause of a machine's three servers | **244, 268, 313** | 498, 582, 590 |
| In a crash | 311, 114, 118 | 97, 237, 168 |

They cut a pause to a third, and the loss of a machine to a half. Without a fault they gain nothing. The p99 was higher with them in two of three pairs, but so was the bare save's. These runs cannot tell whether the suspensions slowed the machines, or the hosts did. The default stays.

## Hedges

| Tabs, in the three runs with suspensions | With | Without |
|---|---|---|
| Save p99 without a fault | 102, 75, 112 | 102, 78, 110 |
| Lost connections in those 30 s, of 3,000 tabs | 119, 111, 84 | 0 |
| Longest save in a pause | **156, 100, 184, 147, 139, 165** | 340, 97, 401, 356, 365, 293 |
| Longest delivery in a pause | **174, 122, 186, 158, 225, 170** | 1,221, 1,286, 1,401, 1,303, 1,262, 1,294 |
| Longest save in a pause of a machine | 395, 224, 416 | 354, 387, 426 |
| Longest delivery in it | 1,401, 279, 1,565 | 1,434, 1,245, 1,352 |

They help in a pause, and do no measurable harm, although a few tabs a second leave a healthy server. Both halves shared the servers, so the table omits what the second sockets cost those.

## What remains

Hedges did not help the slowest tabs when a whole machine paused. The likely cause is a second socket to another server of the same machine, which a tab [now avoids](watches-without-a-verdict.md).
