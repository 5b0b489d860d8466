/** Memory limits, admission control and the largest requests. */
package io.gemlog.verification.scenario.overload;
