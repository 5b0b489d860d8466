# H10: Four wrong answers of reads

- **Found by:** an earlier review of the release (a model).
- **Symptom:** A live page within a batch was up to date; a log expired under a live reader; a `GET`'s ETag in `If-Match` got 400; `limit` and `until` were ignored.
- **Cause:** A tail did not know the log's end, only a new request restarted a TTL, `If-Match` took only an offset, and unknown parameters were ignored.
- **Fix:** Deliveries carry the end, a live reader renews the TTL, an ETag stands for its offset, and a restricting parameter gets 400.
- **Test:** `HttpPositionAcceptanceTest`.
