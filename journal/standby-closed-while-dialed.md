# Destroying a provider directly after its load ended a Node.js process

- **Found by:** an independent tester (a model).
- **Symptom:** An unhandled `TypeError` in `Standby.reopenWhenClosed`, without any fault.
- **Cause:** If no subscription was left when the standby connection opened, `closeWhenIdle` cleared the field that the next line read.
- **Fix:** The two lines are swapped.
- **Test:** `client-standby.test.ts`.
