# HC7: `/status` failed once every controller had been replaced

- **Found by:** an independent tester of replication and the controllers (a model).
- **Symptom:** `/status` and `/describe` got 503 with the old addresses, while appends worked.
- **Cause:** Their client knew only the `controllers` setting.
- **Fix:** It also asks its own server, whose view has the current addresses.
- **Test:** `AdvertisedAddressAcceptanceTest`.
