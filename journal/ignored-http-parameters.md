# HTTP requests ignored a mark and a parameter

- **Found by:** an independent tester of features (a model).
- **Symptoms:** A `PUT` with `Gemlog-Snapshotted`, or under `http-yjs-prefixes`, got 200 for an existing log and did not mark it, so a retention trimmed the document. `/v1/retention` and `/v1/fence` ignored `awareness=`, and trimmed or fenced the document itself.
- **Cause:** The mark was only part of a creation. Each route parsed its log's name by itself.
- **Fix:** The `PUT` stores the mark with a write of its own, or is refused if it cannot. A mark that only the prefix implies is skipped for a viewer and for a closed or fenced log, so that those still open. One method resolves the name for the routes, which also covers `/v1/revision`.
- **Cost:** One write when an editor first opens an unmarked log.
- **Test:** `HttpParameterAcceptanceTest`.
