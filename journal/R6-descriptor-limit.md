# R6: idle connections halted a server

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** With `ulimit -n 4096`, 4,026 idle connections made the next segment fail.
- **Cause.** Only HTTP observed the descriptor limit.
- **Fix.** ea84067 gives each kind of connection a `DescriptorShare`.
- **Rerun.** On real processes, no server died.
- **Test.** `DescriptorLimitAcceptanceTest`.
