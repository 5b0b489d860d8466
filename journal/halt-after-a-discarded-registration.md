# A forced recovery halts the servers that registered after a rollback (open)

- **Found by:** a developer (a model), by [reasoning](boot-marker.md#what-remains).
- **Symptom:** Rolled-back controllers accept a server. A later one shows a higher view, and the forced recovery adopts that. The first server halts as superseded, and works after a restart. No entry is affected.
- **Cause:** Its incarnation and its view are from decisions that were discarded, and a process registers only once.
- **Not fixed:** Keeping its registration in the adopted view would also keep a process whose replicas have installed discarded versions, and a judgment of its disk that was made without the adopted view. It must discard all of that and register again, which is a restart. A process cannot yet restart itself, so it relies on its supervisor.
- **A lost split** was suspected of the same effect. A spare server that alone has seen one keeps running. By reading, a server with a replica of the shard is awaited, so its split is repeated, unless an operator or `cold-recovery-wait` has ended that wait. It is then a disk that missed a rollback, and must stay out.
- **Tests:** `DiscardedViewScenarioTest`, whose first case is expected to fail.
