# J3, J4: changes that follow a remote update had the wrong save state

**Found by** an independent tester of the browser client (a model).

| Symptom | Cause | Fix |
|---|---|---|
| J3: an observer's deletion showed as `saved`, and was never stored. | It reused the provider's origin. | Only a remote transaction counts as stored. |
| J4: a viewer turned `offline` for good when two editors made a word bold. | Yjs deletes redundant format marks in a local transaction, and its append was forbidden. | `RedundantMarks` records those deletions. A forbidden append is dropped if the log lacks nothing else. |
| A snapshot deleted format marks that no editor had deleted. This was shown only in a test. | The provider's second document made the same cleanup. | Its transactions count as local. |

**Rejected.** Never sending the cleanup would let editors diverge. Only comparing the documents again fails when no editor has stored the same cleanup.

**Subdocuments.** Edits in one were not stored either, while its parent showed `saved`: a parent's updates have only the subdocument's id. A sentence in the manual left that state wrong. `DocumentTracker` now gives a provider the state of its subdocuments' providers, and an error for a changed one without a provider. A tester of that fix (a model) found that reading the root's state within a transaction at depth 2 made it forget that subdocument (GC3); an ancestor of a running transaction now stays tracked. Creating providers automatically was rejected: it would choose log names that a token may not cover.

**Cost.** A viewer makes one refused request for each cleanup. A parent stays `offline` if only another kind of provider stores a subdocument.

**Tests.** `yjs-derived-changes.test.ts` and `yjs-subdocuments.test.ts`.

**Later:** [another design](yjs-unsaved-edits.md) has replaced or completed this.
