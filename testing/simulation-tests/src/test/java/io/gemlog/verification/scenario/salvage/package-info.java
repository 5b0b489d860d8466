/** The salvage of a shard that cannot prove its completeness, and its sealed logs. */
package io.gemlog.verification.scenario.salvage;
