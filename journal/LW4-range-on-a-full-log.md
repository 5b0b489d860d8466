# LW4: a known producer got 400 from a log with full properties

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** A regression of [AC2](AC2-append-token-reads-entries.md): its range needed a new property.
- **Fix:** The append is repeated without the range.
- **Test:** `HttpSecurityAcceptanceTest.knownProducerNeedsNoRoomForItsRange`.
