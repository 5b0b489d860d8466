# Awareness logs were created wrongly

**Found by** an independent tester of the new features (a model).

## Symptom

One made by `PUT` never expired, and its document's token could not create it. A `POST` that got 400 created one.

## Cause

Only `POST` set the TTL, in a write of its own before the request was validated. `PUT` tested the permissions of the derived name.

## Fix

The first append creates the log with its TTL, and a `PUT` has that TTL by default. Both test the document's permissions.

## Cost

The first append takes a conflict and a read. Later ones save a write.

## Test

`fork-lifecycle.test.ts`.
