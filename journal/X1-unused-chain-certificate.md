# X1: an expired certificate outside the validation path stopped the cluster

- **Found by.** An independent tester of the fixes of access control (a model).
- **Symptom.** Every node closed its connections to the others, although all handshakes succeeded. The certificate file ended with an old copy of a renewed root, or with an expired cross-signed certificate.
- **Cause.** The fix of [N34](N34-expired-certificate-resumes-session.md) took the earliest expiry of all presented certificates. It was never released.
- **Fix.** `CertificateExpiry` follows the issuers from the leaf to the CA, and ignores the rest. The expiry metric had the same mistake.
- **Test.** `NodeTrustTest.expiredCertificateOutsideTheValidationPathEndsNothing`.
