# One ETag for two encodings of a JSON page

- **Found by:** an independent tester (a model), as an unconfirmed lead.
- **Symptom:** A JSON message that 2684925 stored, and that is not UTF-8, now reads as a base64 object. The page kept its ETag, so a cache got 304 for its old body.
- **Cause:** The ETag covered the entries and the content type, but not the encoding.
- **Fix:** The ETag of a page of JSON messages includes a version of the encoding. Caches fetch those pages once more after the upgrade. Old ETags stay valid in `If-Match`.
- **Test:** `HttpPositionAcceptanceTest.entityTagOfThePreviousJsonEncodingDoesNotMatch`.
