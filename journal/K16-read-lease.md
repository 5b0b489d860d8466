# K16: `read-lease` allowed stale reads

- **Found by:** a review of the documents (a model).
- **Symptom:** With the setting above 0, a deposed primary answered reads by its own clock. They could be stale if its machine had been suspended, or if the servers had different values.
- **Cause:** A lease assumes that monotonic clocks keep running at nearly equal rates, which the fault model does not.
- **Fix:** Every read is confirmed, whatever the setting. A new primary still waits for it, since its predecessor may run an earlier version.
- **Cost:** Clusters that set it lose its gain: [read latency was 3.5 times lower](read-confirmation.md#leases-measured).
- **Test:** `ReadLeaseTest`.
