# AC3: a client that read steadily at 48 KiB/s was disconnected

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** A response of 7 MiB ended after 4 MB, although the documented minimum rate is 32 KiB/s.
- **Cause:** Linux reports a socket as writable only when a third of its send buffer of up to 4 MiB is free. The server saw no progress until then.
- **Failed attempt (FC4):** With a `TCP_NOTSENT_LOWAT` of 256 KiB, pages stayed in the server's budget instead of the kernel. An independent tester of that change (a model) saw about 80 of 100 steady readers disconnected by the resulting shortage.
- **Fix:** Outside a shortage, a response continues while `TCP_INFO` shows that the kernel still sends it. That covered only HTTP/1.1 until a further tester (a model) showed the bug over HTTP/2 and the WebSocket (GC2).
- **Test:** `HttpLimitsAcceptanceTest.steadyDownloadIsNotHiddenByTheSendBuffer`, and its HTTP/2 variant.
