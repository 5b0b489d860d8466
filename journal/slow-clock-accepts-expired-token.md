# A slow clock accepted an expired token after each pause

- **Found by:** An independent tester of the features (a model).
- **Symptom:** A server whose clock was two hours behind served a token that had expired an hour ago, just after each pause of 7 s.
- **Cause:** Tokens used the same value as deletions, which falls back on the earlier clock. They also read a copy of it that was up to 100 ms old.
- **Fix:** Every thread reads the [upper bound](time-bounds.md) directly.
- **Cost:** Controllers still use their own clocks, so that an operator can correct a wrong stored time.
- **Test:** `SlowClockScenarioTest` covers the bound. On real processes, the tester's script has no successful read.

`TokenClockAcceptanceTest` had imitated a fast machine by stepping the server's clock back, and so asserted this bug. It now steps that clock in both directions.
