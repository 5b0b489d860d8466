# The stock client returns one page with `live: false`

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** `stream({ live: false }).json()` returns 10,000 of 25,000 messages, without an error.
- **Cause:** With that option, `shouldContinueLive` of `@durable-streams/client` 0.2.7, the latest version, is false whatever the response says, so the client makes one request. The reference server, `@durable-streams/server` 0.3.7, hides this: by its source, it returns the whole rest of a stream in one response.
- **No server that pages can fix it:**
  1. The client sends `GET ?offset=-1` without a header of its own, with and without the option, as a plain `fetch` does. All three therefore get the same response.
  2. The documentation promises the other two a page that ends at 1 MiB or 10,000 entries, so that response is a success and lacks the later messages.
  3. After a success, `json()` returns that body's messages. No header causes an error or a second request, and a redirect only leads to another single response.
- **Rejected:** Streaming the whole log in one response would keep the server's memory bounded, but not that of any reader that buffers a page. It breaks the promise in step 2.
- **Workaround:** Without the option, `json()` returns everything and then ends.
- **Test:** `stock-clients.test.ts`, "a read of 25,000 messages". One case shows step 1, and one is expected to fail.
