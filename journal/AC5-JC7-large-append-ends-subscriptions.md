# AC5 and JC7: a large append ended subscriptions to other logs

- **Found by:** independent testers of HTTP and of the Java client (models).
- **Symptom:** On a 512 MiB server with appends of 1 MiB, a few new or resumed subscriptions were refused, although subscriptions held under 3% of their memory.
- **Cause:** `RecentEntries`, an optional cache, used the rule that admits any charge to a nearly idle account. That rule exists for messages that must pass.
- **Failed attempt (FC2):** Keeping the cache within the limit was not enough. An independent tester of that change (a model) filled the account with the caches of 1,000 logs.
- **Fix:** The cache uses only free memory of the account, and does not count when a subscription is admitted. It is released within one round of deliveries.
- **Cost:** On such a server, subscribers read a large append from the storage.
- **Test:** `RecentEntriesTest`.
