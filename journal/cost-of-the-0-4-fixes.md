# What the fixes of 0.4.0 cost

`92e86470` and `a10fb33d` ran alternately, three times each, on a VM with 32 AMD EPYC vCPUs and default settings. In the first two pairs the host delayed the VM by 6% to 10% of its CPU time; the third pair was undisturbed. Each cell has the runs in order. Later fixes were not timed.

## A pause under 150,000 appends/s

This is the [command without reads](figures-of-0-4-builds.md#a-server-pauses-at-peak-load), with a warm-up of 20 s. Times are in milliseconds.

| Figure | `92e86470` | `a10fb33d` |
|---|---|---|
| Longest save in the pause | 132, 144, 198 | 159, 116, 107 |
| Longest save afterwards | 8,979, 136, 268 | 155, 177, 159 |
| Save p99 before the fault | 63, 17, 48 | 354, 15, 46 |
| Failed saves | 37,626, 0, 0 | 0, 0, 0 |
| `falseRemovalCount` | 246, 71, 240 | 192, 72, 600 |

The runs differ more than the versions, so they show neither a cost nor a gain. They use no tokens, TTLs or forks, so the tests of tokens and the expiry scan after a takeover are unmeasured.

## A Yjs document of 260,000 edits in Chromium

A seeded typist wrote one entry for each edit. Each figure is the median of three opens, or of three series of 1,000 saved keystrokes, on a local cluster.

| Figure | `92e86470` | `a10fb33d` |
|---|---|---|
| Open from a confirmed snapshot, ms | 168, 146, 237 | 257, 217, 167 |
| Open from an editor's snapshot, ms | 141, 141, 156 | 138, 163, 131 |
| Main thread after that open, ms | 0, 0, 0 | **2,707, 2,932, 2,788** |
| Main thread per saved keystroke, µs | 1,653, 1,481, 1,594 | 1,505, 1,532, 1,329 |

The one clear cost is the [check of an unconfirmed snapshot](yjs-whole-documents.md): 2.8 s in the background at each open of a document that was never compacted.
