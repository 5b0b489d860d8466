/** Quotas, usage and the deletion of prefixes. */
package io.gemlog.verification.scenario.tenant;
