# JC8: `gemlog append` failed on a non-blocking pipe

- **Found by:** an independent tester of the Java client and the CLI (a model).
- **Symptom:** It exited with "Resource temporarily unavailable" once the pipe was empty.
- **Cause:** `FileInputStream` throws on `EAGAIN`. [N19](N19-non-blocking-output.md) was fixed only for the output.
- **Fix:** `ChannelInput` polls such a descriptor every millisecond.
- **Test:** `ChannelInputTest`.
