# MO5: a restore of many properties timed out on small servers

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** With 400 logs of 12,000 properties and servers of 512 MiB, the restore failed as overloaded.
- **Cause:** Property updates bypassed the [budget of the restore's threads](O4-restore-rejected-as-overload.md), so up to 32 MiB waited at the servers while their timeouts ran.
- **Fix:** They use that budget. The same restore then succeeded in three of three runs.
- **Cost:** At most 8 MiB of properties are in flight.
- **Test:** `BackupCommandTest.restoreLimitsThePropertiesThatItsThreadsSend`.
