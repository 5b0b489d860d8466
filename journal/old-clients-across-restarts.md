# An upgrade split the shards under clients of 0.2.0

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A grown cluster split 15 s after its upgrade, and refused for good a job that had run a minute earlier. The manual promised 10 minutes.
- **Cause:** Only the servers' memory knew of such clients.
- **Fix:** The controllers store for each server whether it has reported one. That holds until the same process withdraws it, or a later one has run for 10 minutes. A state of an earlier release counts as possible use, which delays automatic splits but not `admin split`.
- **Rejected:** Assuming old clients after every start would delay the first split of clusters that never had one.
- **Cost:** The first automatic split comes no sooner than 10 minutes after an upgrade. One byte for each server in the controllers' format 4.
- **Test:** `OldClientRestartScenarioTest`.
