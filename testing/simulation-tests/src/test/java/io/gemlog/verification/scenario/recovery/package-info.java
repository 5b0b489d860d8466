/** The reopening of a fenced shard after all of its members have stopped. */
package io.gemlog.verification.scenario.recovery;
