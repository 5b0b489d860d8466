# Storing whether a log is trimmed

## Problem

Servers and clients took `firstEntryNumber == createdAfter + 1` for "nothing is trimmed". A fork keeps its source's numbers, so this was wrong in [both](fork-back-looked-untrimmed.md) [directions](fork-of-recreated-log-looked-trimmed.md).

## Options

| Option | Verdict |
|---|---|
| Mark only forks | A log that this release trims would look like an unmarked fork of 0.3.0, and so stay unknown for good. |
| A field of `LogState` | Needs bits in the index, and a flag in the append that creates a fork. Not built. |
| A property that forks and trims set | Chosen. Replication, transfers and backups already carry properties. It is in the summary, and has three values, so logs share their summaries. |

The Java client omits the property from a read of all properties, so a trim changes nothing that an application compares or copies. A backup gets it, and so does every client of 0.3.0, since a tester (a model) showed that its export otherwise lost it. It does not count against a quota when a trim sets it.

A log without it is `start` if it begins at entry 1, or follows its deleted predecessor and has no unnamed snapshot. The first snapshot of such a log records that. So a plain append pays nothing. Everything else is `unknown`. There the server keeps the lowest usable snapshot even beside a confirmed one, and a fork copies it if there is one. If that one is confirmed, the fork is `trimmed`: a tester (a model) found that it could otherwise never be compacted.

## What failed

A log with over 1 KiB of properties has a short trim record without them.

1. A full record for the first trim failed two tests of `PropertiesScenarioTest`, which require that no trim repeats 250 KB.
2. A separate record only for a snapshotted log kept the count of records in one of them. The lifecycle workload (written by a model) then trimmed a log with long fork links, snapshotted it later, and got a fork without the trimmed content.
3. Letting the short record imply the mark would make a replay of old records differ from the stored index, which `RedundancyCheck` compares. Not built.

So the first such trim of every log has a separate record, and that test counts 2,001 records for 2,000 writes. The mark precedes the trim, since a log that is wrongly `trimmed` destroys nothing.

## Cost

About 25 bytes in each trim's record, and [one byte](trims-filled-the-log-index.md#the-mark-of-a-trim) in the index. Logs that earlier releases trimmed are `unknown` until their next trim. A browser client of 0.3.0 still infers the start from the numbers.

## Checks

`RandomLifecycleScenarioTest` mixes appends, compactions, deletes, fences, refused writes and interrupted forks under faults, and compares every name, the listing and the feed with a model. With the old inference in place of `LogStart`, 5 of its 6 seeds fail on 0.3.0, each on the start. It has no TTL, retention, split or backup. `ArchivedLifecycleScenarioTest` opens directories of 0.3.0 with the odd states.
