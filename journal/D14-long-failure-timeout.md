# D14: a long `failure-timeout` made healthy peers count as failed

- **Found by:** an earlier review of the release (a model).
- **Symptom:** With `failure-timeout=8s`, healthy peers counted as failed.
- **Cause:** The heartbeat interval derived from that setting, and so exceeded `sole-failure-timeout`.
- **Fix:** Heartbeats are at most 100 ms apart, and a server refuses a timeout above that of a sole member.
- **Cost:** Such a configuration needs an upgrade step.
- **Test:** `ReplicationSettingsTest`.
