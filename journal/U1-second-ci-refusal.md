# U1: CI failed without naming a step

- **Found by.** CI.
- **Symptom.** `.ci/run` exited with 1 after 651 s, and its output ended in Maven's `BUILD SUCCESS`.
- **Cause.** After that line the script only waited for its background steps: the model, the web tests and the monitoring test. One of them had failed minutes earlier, and its output was not kept. **Which one, and why, is not known.** The same tree passed the web tests three times and the other two steps once. Its removal of servers after 20 ms of delay made `SecurityAcceptanceTest` fail on a busy machine, and is the main suspect; it is gone.
- **Fix.** Each step has a log, and the last lines repeat the errors of every failed step. The steps beside Maven have their own copy of the tree.
- **Test.** A run with a failing unit test ended with its name and `FAILED steps`.
