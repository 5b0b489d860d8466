# N33: a node kept its access after its CA was removed

- **Found by.** An independent tester of access control (a model).
- **Symptom.** 30 s after the removal, the node still received new entries, and its open connections could read them.
- **Cause.** Only the handshake verified a certificate.
- **Fix.** `CertificateMonitor` checks the other node's chain on each connection, in both directions, every 500 ms. The chain is verified again only when the files have changed.
- **Cost.** The last step of a CA rotation closes the connections that were opened with the old certificates, and the nodes reconnect.
- **Test.** `NodeTrustTest.removedAuthorityEndsInboundConnection` and `removedAuthorityEndsOutboundConnection`.
