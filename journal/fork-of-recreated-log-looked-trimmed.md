# The fork of a recreated log looked trimmed

**Found by** an independent tester of the clients (a model).

## Symptom

It could not be forked in turn, and `compact()` confirmed an editor's snapshot without reading the entries.

## Cause

It began above entry 1 under an unused name, which counted as a trim.

## Fix

The fork inherits the [stored start](log-start.md). One that 0.3.0 stored is `unknown`, and can be forked.

## Test

`LogStartScenarioTest.forkOfARecreatedLogIsNotTrimmed`.
