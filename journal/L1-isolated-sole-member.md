# L1: an isolated server became the sole member

- **Found by:** a developer (a model), on real processes.
- **Symptom:** Of three servers, one was killed and one lost TCP to its peers, but not to the controllers. The isolated one kept 2 and 24 of 24 shards in two runs, and their appends through the healthy server's HTTP port failed.
- **Cause:** With no second observer left, both ends of the link timed out together, and either could win the compare-and-set.
- **Fix:** `Connectivity` extends the timeout by a quarter on a server that has had no TCP response from any peer since the wait began. A refusal by the killed server's host is such a response.
- **Cost:** If both peers of a server lose power together, it continues alone after 1.9 s instead of 1.5 s.
- **Limit:** If the third machine was already unreachable, the two ends have the same evidence, and either may win. Clients that reach the winner are served.
- **Test:** `IsolatedServerScenarioTest`.
