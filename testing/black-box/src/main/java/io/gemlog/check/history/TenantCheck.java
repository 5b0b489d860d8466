package io.gemlog.check.history;

import org.jspecify.annotations.Nullable;

/**
 * One comparison of the logs, the usage or the quota of {@code prefix} with what its only writer
 * did.
 *
 * @param violation the difference, or null
 */
public record TenantCheck(String prefix, @Nullable String violation) {}
