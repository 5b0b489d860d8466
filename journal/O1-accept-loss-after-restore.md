# O1: `accept-loss` reused the numbers of a restored log

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** A log continued at 10^12+1 after a salvage, and was restored to another cluster. When that cluster lost the shard too, the log continued at 10^12+1 again, and a stale `--if-last` succeeded.
- **Cause.** A lost log continues at 10^12 for each salvage of its shard. A restore carried the numbers, but not that count.
- **Fix.** Before it imports such a number, the restore sends `ReserveEntryNumbers`, and the controllers add the count to every shard's configuration. They keep it when a shard loses all of its disks.
- **Rejected.** A gap from the wall clock, which may be wrong, or from a hash of the cluster id, which only makes a reuse unlikely. The surviving logs prove nothing about a lost one.
- **Cost.** One number in each configuration. Such a restore needs the controllers, at feature level 2.
- **Test.** `SalvageAfterRestoreTest`.
