# Checking the browser client from its promises

## Problem

The tests of the client and the Yjs provider assert on schedules that their authors chose. Nothing compared a random history with the manual.

## Design

| Option | Result |
|---|---|
| Export histories to the Java checker | Not built: it has no relative start positions and no save state |
| Search for a linearization | Not needed. Values are unique, and a log's first and last entry numbers only rise, so a sort and a sweep decide it |
| Trim anywhere | Not built: a rejected append could be stored and trimmed unseen. Users remove only entries that one of them has received, so the history contains every entry |
| Drop a message within a live response | Not built: TCP loses none without ending the connection |

## Planted bugs

Seven bugs were planted in the built client, up to two per short run. Each run failed.

| Bug in the client | Bug in the provider | Violations |
|---|---|---|
| No new epoch after an unknown outcome | Saved before the acknowledgment | 664 `DURABILITY`, 3,966 `SAVE_STATE`, `CONVERGENCE` |
| Unknown reported as rejected | Compaction trims up to its snapshot | 641 `REFUSAL_HAS_NO_EFFECT`, 121 `REMOVAL`, 25 `DOCUMENTED_OUTCOME`, 4,438 `SAVE_STATE` |
| The reread entry is delivered again | No comparison after loading | 395 `SUBSCRIPTION_ORDER`, 123,864 `SAVE_STATE`, `CONVERGENCE` |
| A new epoch fences nothing | | 2 `CALL_ORDER` |

The last margin is small, so a short run can miss that bug.

## Findings

The random runs found no violation. Reading the code found the following, and a directed schedule reproduced each of the first five.

| Finding | Change |
|---|---|
| In a Yjs observer or transaction, `flush()` resolved at once and the state was `saved`, because the update event comes later | An open local transaction counts as unsaved |
| Another provider's deletion that waited for its content was applied within the log's transaction, and never sent | While deletions wait, those of such a transaction are compared with the log's |
| A delayed registration that followed a delete made a valid append fail as `invalid` | The server names the expected sequence, and the client registers again |
| After the token's subject changed, an unknown append followed a later acknowledged one, because a subject cannot fence another's producer | The client closes with `subject-changed`. Refusing only while an attempt is unfenced would spare most logins, but applications would meet that error only in production |
| A subscription from `"end"` whose first response is lost starts at the later end | None is possible for an offline client. The manual says that the first page fixes the position |
| An edit within a second after a delete was `saved` without its predecessors | The provider reads the first entry number beside every append, not once a second. That doubles its requests, but adds no round trip |
| Each page load added a producer, so a log would refuse new editors after about 100,000 | [Eviction](browser-failover.md) |

Wrong guesses: that a conflict could be reported for a retried append that had won, that concurrent compactions could trim each other's content, and that a request on the WebSocket could inherit an earlier one's token.
