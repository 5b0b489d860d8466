# Listings read the page of every deleted name

- **Found by:** an independent tester of limits (a model).
- **Symptom:** After 1.5 million deleted names, most listings timed out.
- **Cause:** A scan asked for each stored name's whole state only to learn whether it exists. For an [evicted name](deleted-names.md), that reads 4 KiB on the event loop.
- **Fix:** Only deleted names leave the heap, so a name without a slot does not exist. Both kinds of listing use that.
- **Test:** `DeletedNamesTest.listingsReadNoPageForAnEvictedName`.
