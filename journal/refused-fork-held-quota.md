# A refused fork held the quota, and could not continue

**Found by** an independent tester of the public interfaces (a model).

## Symptom

A fork that a quota refused kept its pages, and an HTTP `DELETE` did not free them. After any trim of its source it could not be repeated.

## Cause

Each page was tested alone. The checksum of the prefix needed entries that the source had trimmed.

## Fix

The first page states the size of the rest, and the fork's properties, so a quota or a missing permission refuses it before anything is stored. The client first states an unknown size, which only a quota of bytes refuses, and then measures the source. A `DELETE` discards a copy. A repetition continues from its last entry, and trims the copy as the source was trimmed, or starts again above it.

## Rejected

Discarding a copy that a quota refuses halfway: [its numbers could not be used again](unfinished-forks.md).

## Cost

Under a quota of bytes, a fork of several pages reads its source twice. A fork's write has three more fields in version 4.

## Test

`ForkQuotaScenarioTest.refusedForkUsesNeitherBytesNorNumbers`, and `copyContinuesAfterATrimOfItsSource` and `copyRestartsAfterATrimOfAllThatItHas` in `UnfinishedForkScenarioTest`.
