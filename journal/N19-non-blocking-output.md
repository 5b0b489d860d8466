# N19: `gemlog read` failed on a non-blocking pipe

**Found by** an independent tester of the command line (a model). The command exited with 1, and its output was sometimes no prefix of the log.

**Cause.** `FileOutputStream` throws when such a pipe is full, possibly after a partial write. The final flush then wrote the whole buffer again.

**Fix.** `ChannelOutput` writes through the descriptor's channel, which reports partial writes, and waits while the pipe is full. After any other failure it writes nothing more.

**Test.** `ChannelOutputTest`.
