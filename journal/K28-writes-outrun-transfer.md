# K28: writes outran a transfer with small pages

- **Found by:** the simulator, in 1 of 100,000 seeds.
- **Symptom:** A learner never finished its copy.
- **Cause:** A page grew only 16 times, and later only to 2 MiB, while `transfer-rate` limited the number of pages.
- **Fix:** A page of any size grows to 2 MiB. Once the shard has gained half as many records as the round copies, the source stops pacing the round, and the learner stops pacing its later rounds. Each round is then about half as long as the one before.
- **Failed attempt:** Merely not charging such pages. A request still waited in the source's queue, for longer than its timeout.
- **Cost:** Such a copy exceeds `transfer-rate`, by about twice the write rate. No copy can both finish and stay below the rate of the writes, unless writers wait.
- **Limit:** The disks and the network must carry twice the shard's write rate.
- **Tests:** `SmallPageScenarioTest`, `OutrunTransferScenarioTest`.
