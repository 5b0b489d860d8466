# L2: a burst after occasional writes was rejected

- **Found by:** a developer (a model), when a benchmark could not read its logs back. It was never released.
- **Symptom:** After 8 appends 400 ms apart, a Java client rejected 4,862 of 5,000 appends as `BUFFER_FULL`, with at most 100 in flight to an idle cluster.
- **Cause:** A write's result was recorded while the write was still queued. `LoadShedder` took it for a backlog, and the low rate for the server's capacity.
- **Fix:** The result is recorded after the completion, as that of a read is.
- **Test:** `BurstAfterIdleScenarioTest`.
