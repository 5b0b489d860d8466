# A sudden overload of one client

**Found by** a reviewer of changed tests (a model). Once the model queue of `LoadShedderTest` counted timeouts, 5 s of an eightfold overload let 26,000 accepted requests exceed their 10 s. 0.3.0 rejected them.

**Cause.** To [fail no save in a failover](admission-under-overload.md#saves-that-failed-in-a-failover), the client had stopped predicting waits, and shed load only once results had really taken half of the timeout. At eight times the capacity, the queue is then four times too long.

**Fix.** The old prediction was wrong in its input: it used the rate of the worst second. The client now uses the best rate that any server has ever given it. In a failover or a noisy moment, the offered rate is one that the servers have carried before, so the predicted wait stays below the length of the disturbance. Shedding also starts when a growing backlog would take three quarters of the timeout at that rate, after a second of saturation without a change of a primary.

The best rate never decays. If it is out of date, as after a change to larger entries, the rule for measured latencies still applies.

## What failed

The first version failed three tests, since a rate that a client has seen is only a lower bound of the capacity:

| Test | Why | Further condition |
|---|---|---|
| `ManyClientsScenarioTest.backlogOfAStallOfAllServersIsNotRejected` | A light client has never had more than a few results a second | At least 64 results a second |
| `DistantClientScenarioTest.idleClusterAcceptsFourMegabytesPerRoundTrip` | The windows of a long link were still opening | No new best rate for a second |
| `LoadShedderRoundTripTest.risingRateAfterALongerRoundTripIsNotRejected` | For a round trip after a rise, the results are those of the earlier rate | The latency has risen in three intervals in a row |

The decision takes about 1.25 s, so above about nine times the capacity some accepted requests still cannot complete. A write that has not been sent is then rejected, without effect.

**Test.** `LoadShedderTest.queueShrinksAfterItHasOvershot`, which was an expected failure.
