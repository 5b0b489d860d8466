# BK3: `verify --compare` reported a difference in an identical sealed log

- **Found by:** an independent tester of backups (a model).
- **Symptom:** 6 of 8 comparisons of a sealed log with 4,000 entries failed, at varying entry numbers.
- **Cause:** A read of a sealed log returns one page, which the server may shorten. The comparison took its end for a missing entry.
- **Fix:** It reads the remaining entries. An empty page is still a difference.
- **Test:** `ShortPageComparisonTest`.
