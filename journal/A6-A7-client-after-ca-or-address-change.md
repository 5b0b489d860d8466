# A6 and A7: clients failed after a change of CA or address

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** Running Java clients rejected writes after a CA rotation. After servers changed IP addresses under TLS, subscriptions ended as `INCOMPATIBLE`.
- **Cause.** The CA file was read once, DNS answers were cached, and any certificate mismatch was final.
- **Fix.** ea84067 rereads the file for each connection, resolves again, and retries a mismatch once any handshake has succeeded.
- **Rerun.** Not rerun apart from the test. The time to resume was not measured.
- **Test.** `MovedServersAcceptanceTest`, on real processes.
