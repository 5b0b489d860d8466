# I3: a server became unready again during a staggered cold start

- **Found by:** an independent tester of readiness (a model).
- **Symptom:** The first server of a stopped cluster was ready after 5 s, and unready once the second had started.
- **Cause:** None: both answers are needed. The first server must be ready while its shards wait for others, or an orchestrator never starts the second. Once the second has reopened a shard, it may be the only member, and stopping it would stop a shard that now serves. `/ready` promises that another server may stop, so it must say no until the first has rejoined.
- **Rejected:** Keeping the first server ready, and the second unready until all learners have joined. That wait needs a limit, since a learner may never finish, and after it every server would be ready while one must not stop.
- **Test:** `ReadinessScenarioTest.firstServerOfAStoppedClusterIsUnreadyWhileTheSecondMustNotStop` stops the second server in both states. The shard fails while the first is unready, and serves once it is ready.
