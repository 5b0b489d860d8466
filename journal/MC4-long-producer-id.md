# MC4: a stock Yjs provider with a long document id stored nothing

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** With 70 CJK characters as its id, a document showed `synced`, but every update got 400. `2684925` does the same.
- **Cause:** The provider's `Producer-Id` holds the percent-encoded id, and the limit of 600 characters allowed only for a decoded name.
- **Fix:** The limit is 1,600, and the property key holds a digest of an id above 600.
- **Failed attempt:** Raising only the limit. A read accepts keys of 1,024 characters in all.
- **Test:** `HttpPositionAcceptanceTest.producerIdHoldsTheLongestEncodedDocumentId`.
