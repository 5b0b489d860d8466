# A feed's cursor confirmed other tenants' log names

- **Found by:** an independent tester of features (a model).
- **Symptom:** A tenant paged through its own feed with `limit=1`, and found the routing hashes of guessed foreign names in its cursors.
- **Cause:** A full page ended at the hash of the next stored name, whatever its prefix.
- **Fix:** A full page ends after its own last name, without a look at the next. A scan that stops for its length ends at a multiple of 2^16, and does not count the names of its first bucket.
- **Wrong guess:** Rounding the end seemed enough. But a consumer can edit its cursor, and a binary search on the start or end of a range would still find an exact hash from whether the page ends early.
- **Rejected:** Encrypting cursors. The Java client builds them, from positions that it must see.
- **Cost:** One more request when a page ends exactly at the last name.
- **What remains:** A cursor shows each shard's sequence, and so the write rate of all tenants together. From reading: on the binary protocol, whether a crafted range needs a scan depends on other tenants' recent changes in that range.
- **Test:** `ChangeSearchTest`.
