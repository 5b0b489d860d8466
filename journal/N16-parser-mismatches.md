# N16: Parsers accepted or refused what the API did not expect

- **Found by:** the independent testers of HTTP and of guards (models).
- **Symptom:** JSON with malformed UTF-8 was stored; a number of 1,001 digits was read as base64; `Transfer-Encoding: gzip, chunked` stored the compressed bytes; `DELETE .../issue#2` deleted `issue`.
- **Cause:** The API relied on the defaults of Jackson and Netty.
- **Fix:** JSON must be UTF-8, and [has no limits on tokens](N11-json-symbol-table.md). A transfer coding other than `chunked`, and a target with `#`, get 400.
- **Test:** `JsonMessagesTest`, `RequestTargetTest`, `HttpAcceptanceTest.bodyWithAnUndecodedFramingIsRefused`.
