# A large first placement caused an election

- **Found by:** a developer (a model), [with 40,000 shards](mass-reconfiguration.md).
- **Cause:** The placement is one entry, and deciding it blocks the leader's loop for longer than the election timeout.
- **Fix:** Until the view has shards, the Raft clock runs slower, by one more timeout for each 10,000 shards. Heartbeats keep their rate.
- **Rejected:** Dividing the entry needs staged configurations in the stored state, for an event that happens once.
- **Cost:** A leader that fails before the first placement is replaced that much later. No request can wait for it yet.
- **Test:** `FirstPlacementTest`, which was expected to fail. It was not run on real processes.
