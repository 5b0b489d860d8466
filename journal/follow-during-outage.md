# `read --follow` failed in an outage before it had caught up

**Found by** an independent tester (a model), by reading.

**Cause.** The command prints the existing entries through reads, which time out, and only then subscribes.

**Fix.** After a timeout it subscribes from the first entry that it has not printed. The first request still times out, so a wrong address is reported.

**Test.** `LogCommandsTest.followerOutlastsAnOutageBeforeItHasCaughtUp`.
