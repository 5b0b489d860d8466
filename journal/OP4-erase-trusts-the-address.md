# OP4: `admin erase` succeeded without a stopped server

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Another server had taken its address, and answered for it. The deleted entry stayed on the stopped server's disk.
- **Cause:** The command tracked servers by address.
- **Fix:** It tracks them by the id in each server's `Hello`.
- **Test:** `ErasureScenarioTest.erasureWaitsForAServerWhoseAddressAnotherHasTaken`.
