# N26: a server with an expired certificate stayed primary

- **Found by:** independent testers of guards and of bug reports (models).
- **Symptom:** New clients failed on its logs, while its open connections kept it a member.
- **Failed attempt:** Closing connections when the peer's certificate expires was not enough. The peers knew an earlier certificate that was still valid.
- **Fix:** A node also closes its connections with nodes when its own certificate expires. It is then replaced as in [N20](N20-dead-connections.md).
- **Test:** `NodeTrustTest.expiredReplacementCertificateEndsEarlierConnection`.
