# Chosen producer ids displaced a fence

- **Found by:** an independent tester of the features (a model).
- **Symptom:** After about 170 evictions, an append of a fenced epoch was stored. The manual promises 30,000.
- **Cause:** A full bucket dropped its oldest fence, and anyone can compute 64 ids of one bucket.
- **Fix:** Each fence has its generation of 1,024 evictions, and leaves only after 30 further generations. One that finds its bucket full gets a property of its own.
- **Rejected:** A seed would be a property, which every reader sees. One queue in the order of eviction would make each registration scan the whole table.
- **Cost:** A fence lasts about 31,000 evictions, where the average was 65,000. The properties for full buckets stay until the log is deleted, like those of producers that never register.
- **Test:** `OrderRulesTest.fenceOutlivesEvictionsFromItsOwnBucket`.
