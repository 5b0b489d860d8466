# Four requests needed other operations than the manual said

- **Found by:** an independent tester of access (a model), among 10,432 combinations of request, token and protocol.

| Request | Cause | Fix |
|---|---|---|
| A `PUT` that confirms a log with a TTL needed `manage` | The test preceded the read of the log | For a token with `read`, only the creation tests it |
| Closing a log needed `append` too | Every `POST` did | Not one that can neither add an entry nor create a log |
| `manage` alone created a log with a property update | The authorizer does not know whether the log exists | Without `append`, it adds the condition that the log exists |
| `append` can mark a log as snapshotted, and so suspend its retention | Intended: an editor's snapshot has the same effect, and the mark protects the document | The manual says so |

- **Rejected:** `FORBIDDEN` for the update of an absent log. The write would have to carry the token's operations to the primary. It is a conflict instead, unless its condition demands an absent log.
- **Tests:** `HttpSecurityAcceptanceTest.readConfirmsALogWithATtlThatOnlyManageCreates` and `manageClosesALogButNeitherAppendsToOneNorCreatesOne`, `SecurityAcceptanceTest.propertyUpdateCreatesALogOnlyWithAppend`.
