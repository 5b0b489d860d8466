# K11: several old controller disks

**Found by** a review of the documented limits (a model).

**Symptom.** With old disks on two or more controllers, committed configurations can be missing. Only a server that had kept running revealed that.

**Fix, in part.** A restarted server now shows the view that it stored, and the leader then refuses all commands until a forced recovery.

**What remains.** The controllers return to a state with members A, B and C, although A later continued alone, and A is down. Every running node then has exactly the disk that it would have after a power cut at that earlier state, with A dead for good. There B and C must reopen the shard, or one dead server would block it (D7, REP9). Here that reuses A's entry numbers, against P2. No rule can tell the two apart. When A returns, it keeps its entries and the status reports the loss, or [it halts](K11b-partial-rollback.md) if its epochs were reused.

**Tests.** `OldControllerDisksScenarioTest`; the [boot marker](boot-marker.md) has since closed the remaining case by waiting.
