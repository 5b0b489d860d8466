# BK6: a removed token key stayed valid after a concurrent change

- **Found by:** an independent tester of backups (a model), as a lead.
- **Symptom:** Six concurrent `token remove-key` commands succeeded, and three of their keys remained.
- **Cause:** Each read the file and replaced it, without a lock.
- **Fix:** A change holds the file `KEYS.changing`, and others wait for it.
- **Cost:** A command that is killed meanwhile leaves that file. The next one names it after 30 s.
- **Test:** `ConcurrentKeyChangeTest`.
