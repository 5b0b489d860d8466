# L4: the first disk of a shared stall counted as slow

- **Found by:** a developer (a model), on real processes.
- **Symptom:** All disks stalled for 5.5 s, one a little earlier. Its server was removed as `slow:disk`, in one run of two.
- **Cause:** The difference between the two stalls counts as a lag for as long as they last.
- **Fix:** A stall counts only beyond twice the observer's own.
- **Test:** `NoisyClusterScenarioTest.removesNobodyWhenOneDiskEntersALongStallFirst`.
