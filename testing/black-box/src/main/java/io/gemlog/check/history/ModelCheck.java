package io.gemlog.check.history;

import io.gemlog.check.checker.Promise;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of {@code log} with the model of a user that checks {@code promise} by itself.
 *
 * @param violation the difference, or null
 */
public record ModelCheck(Promise promise, String log, @Nullable String violation) {}
