# Erasure

## Problem

A run was rewritten only when a sample found 25% of it obsolete, and segments were reused without being cleared. `EraserTest` deletes a log with 2% of the data, and 12 minutes later still finds it in runs and segments. A trim inside a batch kept the whole batch for good.

## Options

| Option | Verdict |
|---|---|
| Encrypt each log, and discard its key | A key per log in the index, cipher work on every append, and no help for trims. Not built |
| Rewrite every run on a schedule | Rewrites all data even without a delete |
| Find the runs with removed entries exactly | Chosen. Those entries come first in their log, so one seek per reset and run decides it |
| Overwrite each segment when it is released | Doubles the log's writes. A pass deletes the segments instead |

The time of the last pass is not stored, which avoids a format change and any trust in the clock. The first pass follows a start within an hour instead.

A forced pass must not start at once: a backup commits a delete only after the client has its answer, and a removed replica may never have seen it. The server first waits until each replica is a member that has committed its tail, or is dropped. A repair during a pass can copy removed entries back from a peer, so the pass then repeats.

The cost of a pass under load was not measured. It uses the pacing of merges.
