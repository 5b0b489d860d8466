# One long read counted as a disk stall

- **Found by:** an independent tester (a model), as a lead. It was not reproduced on real processes.
- **Symptom:** A healthy server would quarantine itself during one query of over 4 s, such as a transfer's scan for few changes in large runs, if no other query completed meanwhile.
- **Cause:** The fix of [N23](N23-stalled-flush.md) counted only a completed query as progress.
- **Fix:** Each MiB or 32 reads of runs count too. A disk that completes less than that in 4 s still stalls.
- **Test:** `ReadStallTest`.
