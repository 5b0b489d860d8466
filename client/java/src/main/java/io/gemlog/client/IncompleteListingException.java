package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A listing found a sealed shard, which may have lost whole logs. */
public final class IncompleteListingException extends RejectedException {
  private static final long serialVersionUID = 1;

  private final transient LogPage survivingPage;

  IncompleteListingException(String message, LogPage survivingPage) {
    super(Reason.SEALED, message);
    this.survivingPage = survivingPage;
  }

  /** Returns the result that the listing would have had, without the names of lost logs. */
  public LogPage getSurvivingPage() {
    return survivingPage;
  }

  /** Returns a future with the result of {@code listing} or, failing that, its surviving page. */
  public static CompletableFuture<LogPage> acceptSurviving(
      CompletableFuture<LogPage> listing, Consumer<IncompleteListingException> onSealed) {
    CompletableFuture<LogPage> result =
        listing.exceptionallyCompose(
            failure -> {
              if (failure instanceof IncompleteListingException incomplete) {
                onSealed.accept(incomplete);
                return CompletableFuture.completedFuture(incomplete.survivingPage);
              }
              return listing;
            });
    // Cancelling the result stops the listing.
    CompletableFuture<?> unused = result.whenComplete((page, failure) -> listing.cancel(false));
    return result;
  }
}
