# The salvage test killed a survivor during its takeover

- **Found by:** the project's tests, on commit `94c3c8c`.
- **Symptom:** `SalvageAcceptanceTest` once timed out while it waited for 80 blocked shards.
- **Cause,** inferred from the logs: The test killed the survivor before that had taken over every shard, which takes [another round trip](GH2-replaced-delete-before-append.md). Such a shard rightly needs no salvage. The race did not recur in 6 runs.
- **Fix:** The test lists all logs first, which needs every shard. Its assertions are unchanged, and an independent reviewer (a model) approved it.
