# U2: a server of 512 MiB ran out of heap on large Yjs updates

- **Found by:** continuous integration.
- **Cause:** Copies of 8 MiB bodies were not charged to the memory budget.
- **Fix:** See [large messages](large-messages.md).
- **Test:** `stock-clients.test.ts`: "12 Yjs updates of 8 MiB are stored at once, and one reaches 20 live editors".
