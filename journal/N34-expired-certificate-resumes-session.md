# N34: an expired certificate resumed a TLS session

- **Found by.** An independent tester of access control (a model).
- **Symptom.** After the certificate's expiry, 3 of 3 new connections read a log without a token.
- **Cause.** A resumed handshake verifies no certificate.
- **Fix.** The check of [N33](N33-replaced-authority-keeps-access.md) also runs before a connection is admitted, and tests the expiry by the cluster's clock. Disabling resumption alone would have left open connections valid for ever.
- **Cost.** A cluster whose certificates all expire now stops at that moment. It used to continue until its connections broke.
- **Test.** `NodeTrustTest.expiredCertificateEndsConnectionAndOpensNoOther`.
