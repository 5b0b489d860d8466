# Held appends took the connections of their predecessors

- **Found by:** an independent tester of HTTP (a model).
- **Symptom:** In Chromium over HTTP/1.1, beside four live reads, one late request left a stock producer with a backlog of 869 batches after 20 s, and growing.
- **Cause:** After a 409, that producer sends one batch at a time, while each new one is four sequences early. The primary held those for 100 ms, on the page's two free connections, so about 20 batches a second passed.
- **Fix:** After a hold has timed out, the producer's higher sequences are refused at once: for 1 s, and twice as long each time, up to 16 s. A hold that succeeds resets that. The same script then had 71 conflicts, and no backlog after 5 s.
- **Rejected:** Never holding over HTTP/1.1 would turn each small reordering into that state. Never holding again would keep a busy producer with enough connections at one batch for each round trip.
- **Cost:** The backlog shrinks only while a round trip is shorter than the interval of the batches. At a load average of 93 on 32 cores, one run still had 139 batches after 20 s. No server can change that while the page has fewer free connections than the producer has requests.
- **Test:** `ProducerScenarioTest.laterSequencesAreNotHeldSoonAfterATimeout`. A test in `stock-clients.test.ts` is expected to fail on what remains.

## What remains

In a later run of the script, at a load average of 50, the backlog had ended after 10 s, with 242 conflicts. The client's source shows why no 409 can do better: it waits for every sequence from the expected one to its own, and fails if that range is empty, so its retries always run one at a time. Holding a request needs a connection besides that of its predecessor.

A redirect (307) in place of the 409 would free the connection without that wait. It was not built: the protocol prescribes 409, a browser gives up after 20 redirects, and each new URL needs a preflight.
