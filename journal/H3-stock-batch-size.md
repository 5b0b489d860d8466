# H3: Default batches of the stock producer got 413

- **Found by:** an earlier review of the release (a model).
- **Symptom:** 12,000 small values, or 1,200 of 1,000 bytes, were not stored.
- **Cause:** The limits on entries and batches were below what the producer sends.
- **Fix:** They are 10 MiB and 2^20 entries: see [stock-clients.md](stock-clients.md).
- **Test:** `stock-clients.test.ts`.
