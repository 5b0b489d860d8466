/** Joins, moves and handoffs, and the catch-up of learners. */
package io.gemlog.verification.scenario.membership;
