# BK4: appends during an upgrade's rebuild of property runs used up the reserve

- **Found by:** an independent tester of backups and disk space (a model).
- **Symptom:** Free space fell to 2 MiB in 6 of 8 upgrades under load, and two servers halted.
- **Cause:** The size of that rebuild is unknown, and its output counted as free space, although it replaces nothing. Appends were admitted into the same space. An abandoned rebuild also restarted at once, ahead of every compaction.
- **Fix:** A rebuild without a reservation is abandoned where the disk would become full. It is repeated only once the headroom has grown, or by an erasure or a restart.
- **Cost:** Until the headroom fits the properties, reading a log's properties scans its entries.
- **Test:** `FullDiskTest.rebuildOfUnknownSizeKeepsTheReserveAndWaitsForMoreSpace`.
