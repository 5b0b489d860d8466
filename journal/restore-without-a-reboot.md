# Disks that were restored after a restart passed for a power cut

- **Found by:** an independent tester of the replication core (a model).
- **Symptom:** All disks were copied, the servers restarted, and entry 2 was acknowledged. After the copies were restored without a reboot, number 2 was given to other data.
- **Cause:** Each start draws a nonce, and a marker with another nonce counted as no marker.
- **Fix:** 24 bits of a nonce are now those of the disk's id. A marker of the same disk with another nonce shows a copy, which it remembers until the server registers. The server tells the controllers, for which its view then [counts as lost](lost-views.md).
- **Rejected:** More values in the marker would change its length, so the upgrade from 0.3.0 would count as a reboot, and each release would delete the other's markers. Calling the disk damaged would turn the runbook's rollback into a salvage, and lose the original after a start on a copy.
- **Cost:** A deliberate rollback without a reboot needs `admin reopen --all`. A nonce has 40 random bits. A start on an empty directory in between erases the evidence.
- **Test:** `LostViewsScenarioTest.disksThatAreRestoredWithoutARebootWaitForTheOperator`. Two tests of offsets after a rollback now run that command.
