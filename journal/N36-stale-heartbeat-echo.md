# N36: a restarted server treated a peer as failed

An independent tester of the core (a model) found it on 2684925. The peer echoed the counter of the previous process, which masked later echoes. Such echoes are ignored since [eager removal](eager-removal.md), and the tester's case now ends at full strength. Test: `FailureDetectionTest.restartedServerIgnoresHeartbeatsForItsPreviousProcess`.
