# A fork exceeded its token

**Found by** an independent tester of the new features (a model).

## Symptom

With only `read` on the source, an HTTP fork wrote its name there: past the fence, and at the owner's cost. Without `manage`, a Java fork set any expiry, which then deleted other editors' saves.

## Cause

The gateway linked every fork with its own rights. The target's server cannot read the source, so it took every expiry for an inherited one.

## Fix

A fork is linked only if its caller may manage the source.

The source's server signs the expiry with a key derived from the token keys, for a client that may read it. The target's server accepts an expiry without `manage` only with that proof. So a Java token can do what an HTTP token can: give a new log the expiry of a log that it could read.

## Rejected

A test in the client protects nothing. Requiring `manage` for every expiry would break the documented inheritance.

## Cost

One more read for the fork of an expiring log. A Java client of 0.3.0 has no proof, and needs `manage` to fork such a log. Forks without `manage` on their source reserve nothing.

## Test

`ForkSecurityAcceptanceTest`, and `fork-lifecycle.test.ts`.
