# N42: a bootstrap name failed if its first address was down

**Found by** an independent tester (a model). A name had the addresses of three servers, and `gemlog append` timed out while the first was down.

**Cause.** The resolver kept only the first address of a host.

**Fix.** It keeps all. When a client's connection ends before the handshake, the next one to that name and port uses another address. Nodes keep to the first, since a refusal from a wrong address would look like the death of a peer.

**Test.** `LogCommandsTest.bootstrapNameNeedsOnlyOneAddressThatAnswers`.
