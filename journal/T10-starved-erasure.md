# T10: new garbage starved an erasure

**Found by** a review of the storage code (a model).

**Symptom.** In the simulator, no pass ended while runs became obsolete faster than they were rewritten.

**Cause.** The most obsolete run came first, and a run that only an erasure needed counted as fully live.

**Fix.** Every second rewrite takes the oldest request.

**Cost.** During a pass, a full disk can take longer to regain space.

**Test.** `EraserTest.passCompletesWhileRunsBecomeObsoleteFasterThanTheyAreRewritten`.
