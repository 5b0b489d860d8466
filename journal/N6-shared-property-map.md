# N6: properties followed later changes of the caller's map

**Found by** an independent tester of the Java client (a model). A program refilled the map that it had given to `new LogProperties(map)`, and 61 to 95 of 100 permanent logs expired.

**Cause.** The constructor kept the map, which the event loop encoded later.

**Fix.** `LogProperties` now encodes the map in its constructor and is immutable; `WriteCondition` holds nothing else that can change. On real processes, 0 of 100 logs expire or get another log's properties.

**Test.** `WriteTest.propertiesDoNotFollowLaterChangesOfTheirMap`.
