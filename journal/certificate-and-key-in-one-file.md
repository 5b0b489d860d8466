# A PEM file with a certificate and its key was refused

- **Found by:** an independent tester of the manual (a model).
- **Symptom:** The error said that it holds no certificate.
- **Cause:** The JDK's parser takes every block for a certificate.
- **Fix:** Blocks of keys are skipped, so one file may be both settings.
- **Test:** `SecuritySetupTest.oneFileMayHoldTheCertificateAndItsKey`.
