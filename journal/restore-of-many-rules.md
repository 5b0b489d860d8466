# A restore of many rules failed, and its comparison passed

- **Found by:** an independent tester of the limits and one of backups (a model).
- **Symptom:** Restoring 250,000 rules exhausted the controllers' heap. A backup with 5.8 MiB of quotas and later revocations was refused by every new cluster. `verify --compare` then exited with 0.
- **Cause:** A decision stores each bucket that it changes, the Raft log keeps hundreds of decisions, and each batch of 256 rules changed over 200 buckets. Quotas are refused once all rules take 6 MiB, so the order mattered. The comparison ignored the rules.
- **Fix:** The restore sends the rules in the order of their buckets. An import may use the whole limit and an eighth more, since the quotas' ids can grow. The comparison requires every rule.
- **Rejected:** Importing quotas first conflicts with that order, and fails if the ids grow at the limit. Keeping fewer decisions would send more snapshots to lagging controllers.
- **Cost:** A restore that fails for another reason still cannot continue.
- **Test:** `BackupCommandTest.restoresRulesBeyondTheShareOfQuotas` and `restoresRevocationsAndAQuotaThatItsLogsExceed`. The heap was tested only on real processes, with 150,000 quotas and 100,000 revocations on 2 GiB.
