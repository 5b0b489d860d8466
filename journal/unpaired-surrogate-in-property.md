# An unpaired surrogate in a property was stored as `?`

**Found by** an independent tester (a model), by reading. `LogProperties.of(Map.of("\uD83C", "a"))` had the key `?`, so distinct keys were merged and a condition could match another value.

**Cause.** `String.getBytes` replaces what UTF-8 cannot encode. Only log names were checked for that.

**Fix.** `Checks.checkWellFormed` refuses such a name, property key or property value, and a key that a read selects.

**Test.** `WriteTest.refusesAPropertyWithAnUnpairedSurrogate`.
