/** Disks that return to an earlier state, or come from another cluster. */
package io.gemlog.verification.scenario.rollback;
