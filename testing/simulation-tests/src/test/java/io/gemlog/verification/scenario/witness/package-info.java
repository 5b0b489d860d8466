/** The selection, use and limits of witnesses on spare servers. */
package io.gemlog.verification.scenario.witness;
