# T5: a transfer page exceeded the frame limit

**Found by** an independent tester of storage (a model).

**Symptom.** With `transfer-page-size=8MiB`, a backup that had missed entries of 7 and 10 MiB never caught up. Each attempt closed the peer link.

**Cause.** A page below its size takes one more change, of up to 10 MiB of payload. The setting was capped at 10 MiB, and a frame has 16 MiB. Pages of a witness's records follow the same rule.

**Fix.** The setting is capped at 2 MiB, the size to which a page grows by itself. Refusing a larger value would stop an upgraded server from starting.

**Cost.** None at the default of 256 KiB.

**Test.** `LargePageScenarioTest`. Its first version passed without the fix, because the simulated network has no frame limit, so it asserts the size of each page.
