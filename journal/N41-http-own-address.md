# N41: The HTTP API needed the advertised address of its own server

- **Found by:** an independent tester of earlier reports (a model).
- **Symptom:** A server that could not reach its own `address`, as behind NAT, was ready but answered every HTTP request with 503.
- **Cause:** Its clients connected to `address`, for the view and for the shards of that server.
- **Fix:** They connect to `bind-host` instead. TLS still verifies the advertised name.
- **Test:** `AdvertisedAddressAcceptanceTest`.
