package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@link ForkClient#fork(ForkRequest)}.
 *
 * @param at the fork inherits the entries up to this position, or all if it is null
 * @param addedEntries follow the inherited ones
 * @param propertyUpdates apply to the inherited properties. A key that a fork does not inherit
 *     needs {@code manage}
 */
public record ForkRequest(
    String source,
    String target,
    @Nullable LogCursor at,
    List<byte[]> addedEntries,
    LogProperties propertyUpdates) {}
