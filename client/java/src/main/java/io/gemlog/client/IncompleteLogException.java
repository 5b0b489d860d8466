package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** A read found a sealed log: one that may have lost entries, and whose end is unknown. */
public final class IncompleteLogException extends RejectedException {
  private static final long serialVersionUID = 1;

  private final transient LogSlice survivingSlice;

  IncompleteLogException(String message, LogSlice survivingSlice) {
    super(Reason.SEALED, message);
    this.survivingSlice = survivingSlice;
  }

  /**
   * Returns the surviving state, and the first consecutive entries that have survived from the
   * start of the read on. A read after the last of them returns the next ones, until there are
   * none.
   */
  public LogSlice getSurvivingSlice() {
    return survivingSlice;
  }

  /** Returns a future with the result of {@code read} or, for a sealed log, its surviving slice. */
  public static CompletableFuture<LogSlice> acceptSurviving(
      CompletableFuture<LogSlice> read, Consumer<IncompleteLogException> onSealed) {
    return read.exceptionallyCompose(
        failure -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          if (cause instanceof IncompleteLogException incomplete) {
            onSealed.accept(incomplete);
            return CompletableFuture.completedFuture(incomplete.survivingSlice);
          }
          return read;
        });
  }
}
