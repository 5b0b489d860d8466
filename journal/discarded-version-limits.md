# Discarding a version was limited, and did not resume retention

**Found by** an independent tester of the new features (a model).

## Symptom

A rate limit refused the `DELETE` of a version. After the last version was discarded, retention still trimmed nothing.

## Cause

A discard is stored as an update of properties, which the rate limits. Nothing removed `snapshotted`.

## Fix

No quota applies to a discard. A version sets `snapshotted` to `versions` unless it is set, and discarding the last one removes that value. A fork does not inherit it.

## Rejected

Removing any value: an application sets it to protect a document that has no snapshot yet.

## Cost

A log that 0.3.0 marked keeps its mark.

## Test

`ForkQuotaScenarioTest.versionIsDiscardedAboveTheRateAndThenStopsNoRetention`.
