# MO4: the decommission of a dead server gave up after 10 s

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `admin decommission` exited with 4 after 13 s instead of waiting for an hour, although the copies were progressing.
- **Cause:** The long wait counted only members and learners. The controllers also wait for witnesses and former members, and that request had the ordinary timeout.
- **Fix:** Once the status shows no replica, the wait counts the shards of the view by the controllers' rule.
- **Cost:** The command then fetches the view about twice a second.
- **Test:** `DeadServerDecommissionTest`.
