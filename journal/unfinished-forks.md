# What an unfinished fork does to its name

## Problem

A large fork is [staged under its own name](forks.md). Testers showed that this [was destroyed by refused writes](refused-write-destroyed-fork.md), [showed in listings, the feed and salvages](unfinished-fork-was-visible.md), and [held the quota](refused-fork-held-quota.md).

## Options

| Option | Verdict |
|---|---|
| Let a discard lower the name's numbers | The only one without any trace. The runs, the transfers and the salvage all search a log by rising numbers. A prototype let the fork be repeated. But a new log of that name returned the entries of the discarded copy after a restart, and an erasure kept them. Rejected. |
| Stage in a hidden log, and move it at the end | The move takes many records under the real name again, and writes everything twice. Not built. |
| Keep the staging, hide it everywhere, and refuse before the first page | Chosen. |

## Design

`StagingRules` plans a write without appending a record. The write is tested against the state that clients see, and against every limit. Only then does `WriteApplier` append its records, at most two.

The first record *discards*: it leaves the name absent, with the used numbers, its old `createdAfter`, and a mark that hides the numbers. The second creates the log. If only the first commits, clients see no difference. The expiry of a copy writes the same record, and so does a fork that skips numbers, [for a salvage](salvage-invented-gap-in-fork.md).

## What stays open

The numbers of a discarded copy stay used:

- The same fork cannot be repeated after a delete or an expiry of its copy. `deletedCopyCanBeRepeated` is expected to fail. For this reason a quota that fills during a copy does not discard it: a repetition continues, and a delete frees it.
- A log that replaces a copy starts after those numbers, even if its append expected entry 0. A conflict would have blocked writers that read the name first. A reader that waits on the absent name is told that the skipped entries are trimmed.

A name whose copy has expired stays in the index's memory until it is written or its prefix is deleted.
