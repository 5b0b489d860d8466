# A5: a foreign audience, a removed key and readable files

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** A token with a foreign `aud` was accepted, SSE outlived its key by 46 s, and data files had mode 0644.
- **Cause.** None of the three was checked.
- **Fix.** ea84067 checks the audience, ends responses whose key is gone, and restricts the files.
- **Rerun.** Only by the test below; the first case has no script.
- **Test.** `TokenKeysTest`, `HttpSecurityAcceptanceTest.eventStreamEndsWhenItsKeyIsRemoved` and `FilePermissionsTest`.
