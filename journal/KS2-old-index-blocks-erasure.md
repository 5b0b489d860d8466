# KS2: index files of 0.1.0 block an erasure

- **Found by:** an independent tester of the storage fixes (a model).
- **Symptom:** After an upgrade with 115 MiB of index files and less free space, `admin erase` times out, although the merged file would take 1 MiB.
- **Cause:** Index files of format 1 hold all properties, and their merge waits for room for all of its inputs.
- **Still open:** No fix has been tried. The merge could start anyway, test the free space before it writes each section, and wait for more headroom after a failure, as the [rebuild of property runs](BK4-upgrade-rebuild-overfills-disk.md) does.
- **Test:** `FullDiskTest.erasureCompletesIfOnlyTheMergedIndexFits` is expected to fail.
