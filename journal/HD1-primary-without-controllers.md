# HD1: the shards of a primary without controllers were never repaired

- **Found by:** an independent tester of client histories (a model).
- **Symptom:** One of five servers reached its peers and clients, but no controller. After another server's death, its shards stayed at two members despite two spare servers, and `admin drain` moved none of them. A second death and its own stop blocked 3 or 4 of 30 shards.
- **Cause:** Placement skips a shard whose primary does not report. Peers relayed that server's proposals, so it stayed the primary, but not its reports.
- **Fix:** While a peer reaches the leader and the server does not, it sends an empty `Propose` through a peer every second. The leader plans its shards for 3 s after each. The server still counts as absent, so it loses all of its replicas after `repair-delay`. Earlier versions relay and ignore the message.
- **Rejected:** Planning every shard with a running backup or witness would also start copies that a dead primary cannot feed. Relaying whole reports would keep replicas on a server that cannot record a floor as a sole member.
- **Cost:** One small message a second from such a server. It needs feature level 2, and the status still shows the server as down.
- **Test:** `PrimaryWithoutControllersScenarioTest`.
