# KS2: index files of 0.1.0 block an erasure

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** After an upgrade with 115 MiB of index files and less free space, `admin erase` times out, although the merged file would take 1 MiB.
- **Cause:** Index files of format 1 hold all properties, and their merge waited for room for all of its inputs.
- **Fix:** The merge starts anyway, and tests the free space before it writes each section. After a failure it waits for more headroom or the next erasure, as the [rebuild of property runs](BK4-upgrade-rebuild-overfills-disk.md) does.
- **Cost:** If the output does not fit either, each erasure reads the index files once in vain.
- **Test:** `FullDiskTest.erasureCompletesIfOnlyTheMergedIndexFits`.
