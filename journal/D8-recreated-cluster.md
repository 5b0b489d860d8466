# D8: a running client joined two histories

**Found by** an independent tester of the previous release (a model).

**Symptom.** After a cluster was recreated or rolled back, a subscriber continued and a stale `appendIf` succeeded.

**Cause.** Nothing identified a bootstrap, or a history that went back.

**Fix.** See [replaced history](replaced-history.md), which also shows why a request with only an entry number cannot be refused. [N1](N1-earlier-bootstrap.md) applies the bootstrap id to nodes.

**Tests.** `ReplacedHistoryScenarioTest`.
