# D16: expired logs in a listing, unrelated files formatted, a wrong exit status

**Found by** an earlier review (a model).

| Symptom | Fix | Test |
|---|---|---|
| `list` showed expired logs | A listing tests each name for expiry | `LifecycleScenarioTest.listingOmitsLogsThatExpiredAfterAFailover` |
| A server formatted a directory of unrelated files | It refuses the directory and changes nothing | `DirectoryLayoutTest` |
| `admin` exited with 4 although nothing was sent | Status 4 needs a change that was sent | `OperatorCommandsTest.changeThatWasNeverSentHasAKnownOutcome` |
