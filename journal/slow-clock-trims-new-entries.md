# A slow clock made retention trim new entries

- **Found by:** An independent tester of recorded histories (a model).
- **Symptom:** One clock was two days behind, and its server was cut off or paused for 8 s. A retention of one day trimmed its acknowledged appends within a minute. All clocks behind for 4 s did it too.
- **Cause:** After 5 s without readings, the server used the earlier of its own clock and the median, also for timestamps.
- **Fix:** Timestamps use the [upper bound](time-bounds.md) of the time.
- **Rejected:** The deletion clock as a floor, since it falls with the wall clocks. Its highest value so far is one.
- **Cost:** See the decision.
- **Test:** `SlowClockScenarioTest`: three of its cases failed before. The fourth guards against a fast monotonic clock.
