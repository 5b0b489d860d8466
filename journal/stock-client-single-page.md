# The stock client returns one page with `live: false`

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** `stream({ live: false }).json()` returns 10,000 of 25,000 messages, without an error.
- **Cause:** With that option, `@durable-streams/client` 0.2.7 makes no second request, although the response lacks `Stream-Up-To-Date`.
- **Not fixed:** Its request equals the first of every other reader, to whom the documentation promises pages of at most 1 MiB or 10,000 entries. Without the option, `json()` returns everything and then ends.
- **Test:** `stock-clients.test.ts`, "a read of 25,000 messages", with one case marked as expected to fail.
