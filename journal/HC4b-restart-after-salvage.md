# HC4b: a restart after a salvage reported a loss that did not occur

- **Found by:** the developer of the fix of [HC4](HC4-disk-erased-after-salvage.md) (a model).
- **Symptom:** A witness supplied a salvage and restarted. The status reported lost entries on it, and it stayed out until `accept-loss`.
- **Cause:** Only memory recorded that the salvage had to wait for that disk.
- **Fix:** The server stores that in the file `salvages` before it sends its inventory. The record names its incarnation, and is void if that is declared lost later, since the salvage then stops waiting.
- **Cost:** One file sync on each holder before a salvage. If the write fails, the salvage continues, and the false report remains possible.
- **Test:** `DiskAfterSalvageScenarioTest`.
