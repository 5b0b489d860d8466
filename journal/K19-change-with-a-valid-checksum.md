# K19: a stored field changes while its checksum stays valid

- **Found by:** a review of the tests (a model), without a reproduction.
- **No fix is possible:** In history A, a client appends X, and the disk turns it into Y with a valid checksum. In history B, the client appends Y. The server has the same files in both, and must return Y in B. Only a read of every replica for every request could separate them, and not with one survivor.
- **What holds:** A random change passes a CRC32C with a probability of 2^-32. Such a file never makes a node hang or exhaust its heap.
- **Tests:** `MalformedFileFuzzTest`, `MalformedLogFuzzTest`.
