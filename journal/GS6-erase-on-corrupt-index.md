# GS6: `admin erase` times out if its index merge finds a corrupt section

- **Found by:** an independent tester of the storage and recovery fixes (a model).
- **Symptom:** On an idle server, the first command times out. A second one succeeds.
- **Cause:** The merge reports the damage, but its repair needs a checkpoint, which only the scrub requests.
- **Still open:** It has no fix or test yet.
