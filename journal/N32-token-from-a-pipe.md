# N32: a pipe as `--token-file` hung the command or lost the token

**Found by** an independent tester of the command line (a model). With a named pipe, `read --timeout 5` still ran after 15 s.

**Cause.** The file was read once to check it, and again for each connection, on the event loop.

**Fix.** Only a regular file is reread. The same applies to `--ca-file`.

**Test.** `CredentialOptionsTest`.
