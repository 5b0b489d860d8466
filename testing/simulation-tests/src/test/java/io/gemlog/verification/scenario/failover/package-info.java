/** Failure detection, and the removal or suspension of failed and slow members. */
package io.gemlog.verification.scenario.failover;
