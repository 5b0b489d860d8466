# AC6: hundreds of large bodies got 503 instead of waiting

- **Found by:** an independent tester of HTTP and access control (a model).
- **Symptom:** Of 700 simultaneous appends of 200 KB to a 2 GiB server, 296 were refused at once, without effect.
- **Cause:** A waiting body holds its first 64 KiB, which HTTP/2's initial window lets the client send. The manual omitted that this bounds the queue.
- **Fix:** The manual states the bound. No queue can be unlimited, and the refusal is quick and clear, so the server is unchanged.
