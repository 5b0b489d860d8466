# K30: Producers filled the properties of a log

- **Found by:** a review of the documented limits (a model).
- **Symptom:** At 256 KiB of properties, a new producer, a longer sequence and a close got 400. A stock Yjs editor then lost all of its edits.
- **Cause:** One limit applied to all changes of the properties.
- **Fix:** The limit is 4 MiB and [applies to new producers only](properties.md). A Yjs update needs no producer, since storing it twice does not change a document, so it is stored without one. One from a producer that an earlier release has evicted is stored at any sequence, instead of getting 409 for ever.
- **Cost:** At the limit, each update of a new editor takes up to three attempts and a read.
- **Test:** `HttpPositionAcceptanceTest`: `yjsUpdateIsStoredWhenThePropertiesAreFull`, `yjsUpdateOfAnUnknownProviderIsStored`.
