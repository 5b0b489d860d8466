# LW5: an altered duplicate can still name a rival's entry

- **Found by:** an independent tester of the fixes (a model).
- **Cause:** For a token without `read`, only the latest conditional append has a [stored range](AC2-append-token-reads-entries.md). Others count as unchanged.
- **Still open:** No fix has been tried. Omitting the numbers would break the documented response to an unchanged retry.
- **Test:** `HttpSecurityAcceptanceTest.conditionalDuplicateOfAnUnconditionalAppendClaimsNoEntry` is expected to fail.
