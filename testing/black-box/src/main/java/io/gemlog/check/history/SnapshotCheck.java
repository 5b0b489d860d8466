package io.gemlog.check.history;

import org.jspecify.annotations.Nullable;

/**
 * One comparison of the snapshots and the trim point of {@code log} with what its only writer did.
 *
 * @param violation the difference, or null
 */
public record SnapshotCheck(String log, @Nullable String violation) {}
