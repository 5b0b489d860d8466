# LW5: an altered duplicate could still name a rival's entry

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** A token without `read` repeated an unconditional append, or an earlier sequence, with another `If-Match`, and got the number of a rival's entry. So did a repeated append to a log [without room](LW4-range-on-a-full-log.md) for its range (MF2, by another such tester).
- **Cause:** Only the latest conditional append has a [stored range](AC2-append-token-reads-entries.md). Others counted as unchanged unless that range contradicted them.
- **Fix:** Only a duplicate that equals the stored range gets entry numbers.
- **Rejected:** One range per sequence of a window, which multiplies the properties of each such producer. One range for a run of appends, which needs a read before each of them and so breaks pipelines.
- **Cost:** An unchanged retry of an earlier sequence, or of an append that has no range, also gets its `If-Match` offset back. Its 204 still says that the append is stored. The browser client does not use these headers.
- **Tests:** `HttpSecurityAcceptanceTest`: `conditionalDuplicateOfAnUnconditionalAppendClaimsNoEntry`, `alteredDuplicateOfAnEarlierSequenceClaimsNoEntry`.
