# A test of a stalled body got no connection

- **Found by:** a CI run on a machine with a load average above 130.
- **Symptom:** `HttpTransportTest.timesOutWhenHttp2BodyStalls` got a `ConnectException` instead of the timeout.
- **Cause:** Loading Netty's classes took longer than the checker's timeout of 1 s for opening a stream. The transport rightly reported that nothing was sent.
- **Fix:** The test repeats a request that was not sent, and asserts the same of the one that was.
