# N35: `token remove-key` left the key valid

- **Found by.** An independent tester of access control (a model).
- **Symptom.** On a symbolic link the command exited with 0, and the token still got 200.
- **Cause.** The atomic rename replaced the link, not the file that the nodes read. Run as root, it also changed the owner, so that a node could not read the new file and kept the old keys.
- **Fix.** `SecretFiles` resolves the link, keeps a key file's owner, group and mode, and syncs the directory.
- **Test.** `SecretFilesTest`.
