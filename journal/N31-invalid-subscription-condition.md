# N31: one invalid `subscribeWhile` condition failed unrelated requests

**Found by** an independent tester of the Java client (a model). After a condition with a negative number or a null field, other requests of the client failed or never completed.

**Cause.** Only writes checked their condition on the caller's thread. A subscription's was first used by the encoder, on the event loop. Conversely, the server limited the size of a subscription's condition but not of a write's.

**Fix.** `WriteCondition` refuses null fields, and its `validate` has the range and the size limit. The client and the server call it for writes and subscriptions.

**Tests.** `SubscriptionTest.invalidConditionAffectsNoOtherRequest`, and `BadInputAcceptanceTest` for the server.
