# K29: writes dated ahead by a server's wrong clock

**Found by** a review of the documented limits (a model). A client that lost a write at a server whose clock was ahead dated all later writes ahead. A shard accepts 1,024 such clients, and a further one timed out.

**Fix.** A server reports the [cluster's clock](cluster-clock.md) to clients, so one wrong clock dates no write ahead.

**Still open** if most clocks are ahead and are then set back. The date of a lost write must stay in force, or its delayed attempt could overtake a later write, and the sessions that enforce it must be bounded.

**Rejected.** A new session after the lost write has been reported: the shard orders writes only within a session, so the delayed attempt could then take effect after a later write. The client never learns that no such attempt is left, because the shard accepts one until its date has passed. Refusing the attempt takes either a stored session, which the limit forbids, or a horizon beyond its date, which would expire the receipts of every other client.

**Tests.** `UnknownWriteScenarioTest.oneWrongClockDatesNoWriteAhead`. `furtherClientThatLostAWriteWhileAllClocksWereAheadCanWrite` is expected to fail.
