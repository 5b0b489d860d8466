# A stalled leader made every server fetch the whole view

- **Found by:** a developer (a model), [with 400 servers on one machine](idle-servers.md#400-servers-on-one-machine).
- **Symptom:** After 3 s without the leader's answer, every server reconnected and fetched the whole view, which added to the leader's overload.
- **Cause:** A rollback restarts the controllers, and a new connection was the only sign of a restart.
- **Fix:** A controller greets a server with an id of its process, which it derives from both clocks at its start. A server fetches the whole view only from a process that it did not know before its last contact with a leader.
- **Test:** `StalledLeaderScenarioTest`, which failed before. The 400 servers were not run again.
