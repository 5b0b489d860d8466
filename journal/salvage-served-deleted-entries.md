# A salvage served deleted entries behind a corrupt block

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** The only surviving disk had a delete without its commit, and a corrupt block of that log. The sealed log served the entries after the block, although the delete was acknowledged.
- **Cause:** `UnconfirmedChanges` stopped moving the possibly removed entries at the first unreadable one, to leave it for a repair.
- **Fix:** It reads single entries past the damage, moves all intact ones, and trims the whole range.
- **Rejected:** Repeating the step after the replica's rebuild needs the unconfirmed records again, which the seal has dropped, and only some salvages rebuild.
- **Cost:** The entries of that block are given up without asking a former holder. The surviving disk says that a client asked to remove them.
- **Test:** `CorruptRemovalScenarioTest`. Without the fix it fails earlier, since the shard does not return to three members.
