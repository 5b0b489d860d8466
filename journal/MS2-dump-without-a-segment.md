# MS2: `gemlog dump` succeeded without the newest write-ahead segment

- **Found by:** a tester's lead (a model), reproduced on real processes by a developer (a model).
- **Symptom:** With that file deleted, the command printed 3 of 5 entries and exited with 0.
- **Cause:** Only a later batch proved that a batch was missing.
- **Fix:** A stopping server writes its durable position and the log's nonce to the file `stop-position`. A recovery that ends before that position reports damage. A missing, corrupt or older file is ignored, so earlier versions can use the directory.
- **Cost:** One small file and three syncs at each stop.
- **Still open:** After a crash, the directory looks like one that was rolled back, which only the controllers detect. A record of each change of segment would need syncs in the write path. Inferring the loss from the other segments would also report intact disks after a crash during a start.
- **Related bug:** A directory that had lost its identity was refused as unrelated if it held `view-copy`. Found by reading; see `DirectoryLayoutTest`.
- **Tests:** `RecoveryTest.segmentThatIsMissingAfterAStopIsDamage`. `segmentThatIsMissingAfterACrashIsDamage` is expected to fail.
