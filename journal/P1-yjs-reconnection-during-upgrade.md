# P1: A Yjs edit was dropped during a rolling upgrade

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** A stock provider disconnected through an upgraded server and reconnected through an old one. Its next edit got 204 and was not stored, in up to 4 of 20 documents.
- **Cause:** The old version ends the epoch at a disconnect and then trusts the sequence. The new one ignored the disconnect and compares contents. The mixed path had neither protection.
- **Fix:** Until every node is upgraded, a disconnect removes the position of its producer.
- **Rejected:** Raising the epoch, as the old version does, loses edits if the disconnect is late. After a late removal, an old server answers with a gap, which the provider repeats, and a new one stores the update.
- **Cost:** One write for each disconnect during an upgrade.
- **Test:** `RollingUpgradeTest.reconnectYjsProvider`.
