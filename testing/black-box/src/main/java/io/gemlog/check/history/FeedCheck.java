package io.gemlog.check.history;

import org.jspecify.annotations.Nullable;

/**
 * One comparison of what the change feed has reported about {@code log} with its state.
 *
 * @param violation the difference, or null
 */
public record FeedCheck(String log, @Nullable String violation) {}
