# The only server of a zone stayed out after all latencies rose

- **Found by:** a developer (a model), as a cost of the fix of [U3](U3-healthy-servers-removed.md).
- **Symptom:** With five servers in three zones, 60 ms more between all zones removed the server that was alone in its zone, until it restarted.
- **Cause:** Its peers had no other server of that zone to compare it with, and used its own shortest round trip.
- **Fix:** They add the smallest increase of the round trip to any server of the other remote zones. They also allow the round trip to the nearest of those, so a restart of that server, which resets its shortest round trip, does not undo the allowance.
- **Limit:** With two zones, a rise between them and a delay at the lone server produce the same messages. The second must remove it, so both do.
- **Test:** `NoisyClusterScenarioTest.keepsTheOnlyServerOfAZoneWhenAllZonesBecomeDistant`, which also checks that a further delay of that server alone removes it.

## KC5: the allowance ended when the third zone failed

- **Found by:** an independent tester of that fix (a model).
- **Symptom:** The server was removed, as before the fix.
- **Cause:** Only connected servers of a third zone showed the shared increase.
- **Fix:** Without them, the last distance stays, and any shorter round trip lowers it. On five real servers with 60 ms between the zones, that server keeps all 24 shards. It had lost them.
- **Tests:** `keepsTheOnlyServerOfADistantZoneWhenAnotherZoneFails` and `findsDelayedServerSlowOnceTheLatencyOfTwoRemainingZonesHasFallen`. `keepsTheOnlyServerOfAZoneThatBecomesDistantAfterAnotherZoneFailed` shows the limit above, and is expected to fail.
