# C2: a large read never completed on a slow link

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** At 2 Mbit/s, beside ten small appends a second, a Java client could not read a 1 MB log within 60 s. It dropped its connection and fetched the page again, for ever. 2684925 does the same.
- **Cause.** Only a complete message counted as a sign of life. The ping timeout doubled after each drop, but the next small result reset it.
- **Fix.** Any received byte counts. On the rerun, the read took 4.4 s. [C5](C5-slow-link-upload.md) covers uploads.
- **Failed attempt.** A test with small appends beside the read passed without the fix, because the scripted server answers the read first. The test now asserts that the connection stays open.
- **Test.** `SlowLinkTest`.
