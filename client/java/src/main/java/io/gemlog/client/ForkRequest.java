package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of {@link ForkClient#fork(ForkRequest)}.
 *
 * @param at the fork inherits the entries up to this position, or all if it is null
 * @param addedEntries follow the inherited ones
 * @param propertyUpdates apply to the inherited properties. A key that a fork does not inherit
 *     needs {@code manage}
 * @param pageAdmission each page of the copy waits for its future, once the previous page has been
 *     released. The HTTP API thus bounds the memory of concurrent forks
 */
public record ForkRequest(
    String source,
    String target,
    @Nullable LogCursor at,
    List<byte[]> addedEntries,
    LogProperties propertyUpdates,
    Supplier<CompletableFuture<Void>> pageAdmission) {
  public ForkRequest(
      String source,
      String target,
      @Nullable LogCursor at,
      List<byte[]> addedEntries,
      LogProperties propertyUpdates) {
    this(
        source,
        target,
        at,
        addedEntries,
        propertyUpdates,
        () -> CompletableFuture.completedFuture(null));
  }
}
