# SG5: temporary read errors made repairs fill the disk

- **Found by:** an independent tester of storage (a model).
- **Symptom:** After 20 s of failing reads, a server's runs had grown from 171 to 925 MiB. Nothing was freed, and the server stayed out with a full disk.
- **Causes:**
  1. After any read error, `MissingChangeSearch` treated its whole page as missing, including changes in intact chunks.
  2. It ignored the memtables, so a repair stored again what the previous one had not flushed yet.
  3. The garbage estimate counted retired chunks as live.
  4. Repairs continued for as long as their own output was unreadable.
- **Fix:** The search skips only the chunk that fails, and reports it, so that it is retired too. It counts copies in memtables. Retired chunks count as obsolete. The fix of SG2 ends the fourth cause: such a server leaves its shards until its reads succeed.
- **Measured:** The tester's case, once: 171 MiB before, 187 after the outage, 303 at the highest sample, and 184 after `admin erase`, like the other servers. With 5% of reads failing for 60 s, the highest sample was 197 MiB, against 964.
- **Cost:** A repaired run is rewritten once a quarter of it is obsolete. Until then the disk holds both copies of each repaired chunk. Duplicates that an earlier version stored remain until their runs are merged.
- **Test:** `RepairSpaceScenarioTest.repairsOfEveryRunStoreEachChangeOnceAndFreeTheRetiredChunks`.
