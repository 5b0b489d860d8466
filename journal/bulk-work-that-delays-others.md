# Bulk work that still delays other clients

Independent testers of limits and flow control (models) found these. None loses data. They are open, and each has a test that is expected to fail. The simulator charges no CPU time, so the tests show a mechanism and not the measured delay.

| Symptom on real processes | Mechanism | Test |
|---|---|---|
| An import that outruns the disks succeeds, while 9% to 30% of other clients' small appends are rejected | Credit and turns are equal for each client, whatever its bytes. An editor with over 4 KiB in flight is treated like an importer | `BulkWorkScenarioTest.Import` |
| A returned server of one core took primaries while its flush thread waited for the CPU, and saves took 1.8 s | A handoff considered only the commit latency of its sender. [This is fixed](returning-server.md). | `BulkWorkScenarioTest.SlowFlushes` |
| Two of six large forks time out on "flushes are behind" | A page that waits for a flush is refused after 500 ms and retried until its timeout, although the cluster makes progress. [This is fixed](competing-forks.md). | `BulkWorkScenarioTest.SlowFlushes` |
| The expiry of 140,000 versions at once stalls other saves for 3.6 s | A tick expires up to 256 logs, with up to 10,000 versions each. [This is fixed](expiry-of-many-versions.md). | `BulkWorkScenarioTest.Expiry` |
| Each eviction of deleted names rewrites the whole index file | The pages are in the one merged file | `DeletedNamesTest.evictionOfOneNameRewritesNoOtherPages` |

The mechanisms were derived from the code and the simulator, and not confirmed on the processes that showed the symptoms.

## Attempts

The import has since been [fixed](admission-under-overload.md#small-saves-beside-an-import). Before that, a tester tried a credit of at least 64 KiB and a bypass of the queue for small writes. That passed its script, but has no bound with many clients, and edits that share the importer's client still failed. HTTP forks now [copy fewer pages at once](memory-of-http-forks.md), but Java's are not limited.

**Forks.** A client repeated a timed-out page up to four times, as long as its other forks were storing pages. In each of three seeds, one or two of the six forks still failed, so the change was dropped. Probably the fork that has just stored a page sends its next at once, while the refused ones back off. A fix needs turns among the forks. In the client, a fork to an unavailable shard would then hold up the others, and at the server, a refusal loses a write's position.

**Deleted names.** Not attempted. Tables in tiers would bound the rewrites, but each lookup, the scrub, the erasure and the purge of a moved half would have to combine several, and a mistake reuses entry numbers.
