/** Timestamps and expiry, also with wrong clocks. */
package io.gemlog.verification.scenario.clock;
