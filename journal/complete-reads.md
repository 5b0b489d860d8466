# A read that is not live returns everything

**Problem.** An independent tester of HTTP (a model) found that `stream({ live: false }).json()` of `@durable-streams/client` 0.2.7 returned 10,000 of 25,000 messages, without an error. With that option, it makes one request whatever the response says. The reference server hides this, since it returns the whole rest of a stream.

The client sends the same request with and without the option, and no header makes it fail or continue. An earlier analysis concluded that no server could fix this. It had assumed that plain reads must stay paged, which was only Gemlog's own choice.

| Option | Result |
|---|---|
| Keep pages, and document it | A silent wrong answer in plain use. |
| Refuse a read that exceeds a page | Breaks the stock client's default mode for every long log. |
| Stream through the end that the first page saw | Chosen. The headers can name that end at once. A trim that overtakes the read aborts the response. |

The server holds one page per response. Forty readers of 102 MB each, limited to 20 MB/s, all completed on servers sized for 512 MiB. One reader got 256 MB in 0.9 s.

`format=entries` stays paged unless the request has an end, because the browser client of 0.2.0 reads whole logs with it. That client ignores chunk boundaries outside a live read, so its `last` works unchanged.

**The cost** is in clients that buffer a response. The stock `json()` spreads a response into a call's arguments, and so throws a `RangeError` above about 125,000 messages in Node.js, now also in its default mode. Paging above that size would bring back the silent truncation, so the error stays, and `paged=true` avoids it. The bug has not been reported to the client's authors.

**What nearly went wrong.** A part of a response could consist of empty entries. With `Content-Length` that was harmless, but an empty chunk ends a chunked response, as a success. A sealed log used to return its surviving entries as a page, which `live: false` took for the whole log; it now needs `paged=true`.

The tests are `CompleteReadAcceptanceTest`, and "a read of 25,000 messages" in `stock-clients.test.ts`.
