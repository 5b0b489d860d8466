# R1: small property updates exhausted the heap

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** 50,000 one-byte appends to a log with 250 KB of properties stopped all three servers, and again at every restart.
- **Cause.** Each change stored the whole map, while admission counted the delta.
- **Fix.** ea84067 stores [only the updates](properties.md).
- **Rerun.** On real processes, no server died, and each restarted.
- **Test.** `PropertiesScenarioTest.appendsAndTrimsDoNotRepeatTheProperties`.
