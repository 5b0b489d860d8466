# D11: one wrong clock deleted logs

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** A primary whose clock was a year ahead deleted logs with `expires-at-millis`, and stopped the expiry of sessions.
- **Cause.** Expiry used the primary's wall clock.
- **Fix.** The [cluster clock](cluster-clock.md) of ea84067.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `WrongClockScenarioTest`.
