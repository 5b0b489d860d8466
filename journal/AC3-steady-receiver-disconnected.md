# AC3: a client that read steadily at 48 KiB/s was disconnected

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** A response of 7 MiB ended after 4 MB, although the documented minimum rate is 32 KiB/s.
- **Cause:** Linux reports a socket as writable only when a third of its send buffer of up to 4 MiB is free. The server saw no progress until then.
- **Fix:** HTTP sockets get the `TCP_NOTSENT_LOWAT` of 256 KiB that native ones have.
- **Cost:** A slow reader's page stays in the server's buffer budget for longer, instead of in the kernel.
- **Test:** `HttpLimitsAcceptanceTest.steadyDownloadIsNotHiddenByTheSendBuffer`.
