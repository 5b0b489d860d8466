# A read as of a trimmed time returned a later position

- **Found by:** an independent tester who used the manual (a model).
- **Symptom:** After a trim, `until=T&last=0` and `before=6` returned the position before the first retained entry. A fork there had edits from after that time.
- **Cause:** Every bound was clamped to the retained entries. That is right for the entries of a result, and wrong for its position.
- **Fix:** A `before` keeps its own position, at which a fork fails as trimmed. A time that no retained entry precedes has no known position, so a read with `until`, or with `since` and a limit of 0, fails as trimmed. The primary decides that from the [stored start](log-start.md), and reports an empty range before the first retained entry, so no message changed.
- **Rejected:**
  - Returning the log's start for a time. A fork there succeeds, and is empty.
  - Deciding in the client from the entry numbers. They do not tell a trim from the fork of a recreated log.
  - An error for `before` too. Paging backwards would fail whenever a retention overtook it.
- **Cost:** Such reads returned an empty result before. In a log without retained entries, every time fails. `gemlog read --since` asks for one entry to find its start.
- **Tests:** `TrimmedPositionScenarioTest`, `HttpParameterAcceptanceTest`. The simulation's and the black-box checkers accept the error only for a time bound in a log that has lost entries.
