# Two of three controllers never started an election

**Found by** the simulator: seed 10064012 of commit `b2c45d4`.

**Symptom.** After restarts, one controller had the longer log and the other a term that was higher by three. Each refused the other's pre-vote, for good.

**Cause.** MicroRaft does not adopt the term of a refusal.

**Fix.** `QuorumFilter` raises the term of such a request, so only the logs and a known leader decide. A pre-vote binds nobody, and the election that follows corrects the term. The model has no pre-votes, and is unchanged.

**Test.** `QuorumFilterTest.preVoteRequestOfAnEarlierTermIsJudgedByItsLog`. That seed passes with the fix.
