# WB2: after the Back button, a read was stale

- **Found by:** an independent tester of the browser client and HTTP (a model).
- **Symptom:** A page read old and deleted entries as up to date. 2684925 does the same.
- **Cause:** Reads had `no-cache`, which Chromium ignores in a history navigation.
- **Fix:** They have `no-store`.
- **Cost:** A browser downloads a page again where it got 304. An explicit `If-None-Match` still gets that.
- **Test:** `HttpPositionAcceptanceTest.cacheMayNotStoreARead`.
