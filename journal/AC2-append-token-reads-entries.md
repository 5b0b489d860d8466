# AC2: a token with only `append` could test the content of entries

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** By repeating a producer's request with chosen bodies and `If-Match` values, such a token learned 30 of 30 votes of other subjects.
- **Cause:** The fixes of [K18](K18-duplicate-offset.md) and [N8](N8-late-yjs-disconnect.md) compare a duplicate with stored entries, and the response showed the result.
- **Fix:** Only a token with `read` gets a comparison. For others, a conditional duplicate counts as an unchanged retry, as in 2684925, and a Yjs update is stored again.
- **Cost:** A writer without `read` that sends a different request under a used sequence number gets the position that its request implies. It can read no entries, so it skips none. Storing each producer's position would avoid that, but changes a property format that older servers parse.
- **Test:** `HttpSecurityAcceptanceTest.duplicateRevealsNoEntryToATokenWithoutRead`.
