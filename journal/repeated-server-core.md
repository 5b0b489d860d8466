# `bench --server-cores` refused a list that repeats a core

- **Found by:** the project's own measurements.
- **Symptom:** `0,0,0,0,0,0` on six cores or fewer was refused, as leaving none for the generator.
- **Cause:** The check compared the length of the list with the number of allowed cores.
- **Fix:** It tests whether the list covers every allowed core.
- **Test:** `CoreAssignmentTest`.
