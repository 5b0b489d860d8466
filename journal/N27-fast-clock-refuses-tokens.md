# N27: one fast clock refused valid tokens

- **Found by.** An independent tester of access control (a model).
- **Symptom.** With one of three servers 20 minutes ahead, 6 of 12 logs refused a 15-minute token. A slow clock accepted expired tokens likewise.
- **Cause.** Both listeners compared a token with the machine's wall clock.
- **Fix.** A server passes its [cluster clock](cluster-clock.md) to `NodeCredentials` every 100 ms. The binary and HTTP listeners read it there. On the rerun, 0 of 12 logs refused the token.
- **Remainder.** A controller has no cluster clock, and a server uses its own until it has reached another node.
- **Test.** `TokenClockAcceptanceTest`.
