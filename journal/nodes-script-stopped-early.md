# `gemlog-nodes stop` returned while the port was open

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A start directly after the stop of a server with 3 GiB of heap could find its port in use.
- **Cause:** An exiting process loses its command line before it releases its memory, ports and locks.
- **Fix:** The script waits until the signaled process is gone, or is a zombie with one thread.
- **Test:** `ClusterStartTest.nodesScriptWaitsForAProcessThatHasLostItsCommandLine`.
