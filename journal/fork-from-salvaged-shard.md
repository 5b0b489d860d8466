# A new log of a salvaged shard could not be forked

**Found by** an independent tester of the operator's tools (a model).

## Symptom

Its fork to another shard failed as "too high".

## Cause

Such a log starts above 10^12. A salvage of the target's shard would have continued a lost fork at or below its numbers, so the primary refused them.

## Fix

A salvage continues above the numbers that any shard of the cluster may have issued, and a fork may have all of those. A loss that is not yet accepted has issued none, so `salvage --all` gives each shard the same gap.

## Rejected

Raising the other shards' gaps at once: that moves the unused names of a shard that was salvaged before.

## Cost

A salvage after an accepted loss of another shard continues at a higher multiple of 10^12.

## Test

`ForkAcrossSalvageScenarioTest`.
