# AC2: a token with only `append` could test the content of entries

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** By repeating a producer's request with chosen bodies and `If-Match` values, such a token learned 30 of 30 votes of other subjects.
- **Cause:** The fixes of [K18](K18-duplicate-offset.md) and [N8](N8-late-yjs-disconnect.md) compare a duplicate with stored entries, and the response showed the result.
- **Fix:** Only a token with `read` gets a comparison of content. For others, a Yjs update is stored again.
- **Regression:** Their conditional duplicates at first counted as unchanged retries, so an altered one got a rival's entry numbers, as in K18. The log now stores the `AppendRange` of such a producer's latest conditional append, and the server compares that.
- **Cost:** One more property for each such producer. Its appends from before this fix have no range, and count as unchanged.
- **Tests:** `HttpSecurityAcceptanceTest`: `duplicateRevealsNoEntryToATokenWithoutRead`, `alteredDuplicateOfATokenWithoutReadClaimsNoEntry`.
