# N13: Active and idle producers were forgotten

- **Found by:** an independent tester of HTTP (a model). An earlier review of the release (a model) found H4.
- **Symptom:** With one clock 2 h ahead, a retry was stored twice and a fenced epoch accepted. An editor that idled for an hour got 409 for ever (H4).
- **Cause:** Producers were evicted by the wall clock of whichever server handled a request.
- **Fix:** No producer is evicted by time: see [properties.md](properties.md).
- **Cost:** A log keeps [up to 4 MiB](K30-producer-limit.md) of producers.
- **Test:** `HttpAcceptanceTest.idleProducerOfVersion1IsNeverForgotten`; `ProducerPropertiesTest`.
