# A server migrated although controllers of 0.3.0 responded

- **Found by:** An independent tester of upgrades (a model).
- **Symptom:** After one machine's controller and server were upgraded, the server migrated its directory. It could not join, and 0.3.0 then refused the directory.
- **Cause:** [The gate](offline-upgrade.md) recognized an earlier controller only by its `Hello`. One of 0.3.0 refuses the connection instead, which counted as no response. The simulated earlier controller only announces another version, so no test showed that.
- **Fix:** That refusal stops the server too, before it writes anything.
- **Test:** `MixedReleasesScenarioTest.refusalByAnEarlierControllerPreventsTheMigration`.
