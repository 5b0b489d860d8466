# Interleaved WebSocket bodies can get 503

No bug: this happens only while the buffer budget is full, the refusal is documented and has no effect, and the browser client sends one body at a time. Such bodies cannot wait, since they share a socket and would wait for each other.
