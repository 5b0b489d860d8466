# R8: concurrent listings all failed

- **Found by.** An independent tester (a model), at 2684925.
- **Symptom.** With 2 million deleted names, none of 100 listings succeeded, and a read took 6.3 s.
- **Cause.** Listings had no paging or cancellation.
- **Fix.** ea84067 [pages them](listing.md).
- **Rerun.** On real processes, 100 of 100 listings succeeded.
- **Test.** `ListingScenarioTest` and `ListingAcceptanceTest`.
