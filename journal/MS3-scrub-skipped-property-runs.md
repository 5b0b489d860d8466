# MS3: the scrub skipped the blocks of property runs

- **Found by:** a tester's lead (a model), reproduced on real processes by a developer (a model).
- **Symptom:** A corrupt block of a property run stayed until a request or a merge read it.
- **Cause:** The scrub verified only the footers of those files.
- **Fix:** It reads their chunks too, and damage starts their rebuild.
- **Cost:** A pass is longer by their size.
- **Test:** `ScrubberTest.rebuildsACorruptPropertyRunThatNoQueryReads`.
