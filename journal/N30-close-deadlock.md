# N30: `close()` deadlocked with a callback

**Found by** an independent tester of the Java client (a model). `close()` never returned from a synchronized subscriber, or from a shutdown hook after a callback had called `System.exit`.

**Cause.** It waited for the event loop to end, while a callback on the loop waited for the caller.

**Fix.** It waits for at most a second. Not waiting at all would let a program exit before the callbacks of its failed requests have run.

**Test.** `ThreadedClientTest.closeReturnsWhileACallbackWaitsForTheCaller`.
