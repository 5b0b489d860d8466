package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GONE;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.FencedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.http.stream.write.ForkLinks;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.LogState;
import org.jspecify.annotations.Nullable;

/** The errors that depend on the state of a log. */
public final class StreamErrors {
  /** Bounds the writes of one request whose conditions other writers keep invalidating. */
  private static final int MAX_WRITE_ATTEMPTS = 32;

  private StreamErrors() {}

  public static void checkExists(String log, LogState state) {
    if (ForkLinks.isReserved(state)) {
      throw new HttpError(GONE, "deleted", "log=" + log + " was deleted, and has forks");
    }
    if (!state.exists()) {
      throw new HttpError(NOT_FOUND, "not-found", "log=" + log + " does not exist");
    }
  }

  /**
   * Refuses a request for the log with {@code identity}, if that was deleted before {@code state}.
   */
  public static void checkNotDeleted(String log, LogState state, LogIdentity identity) {
    if (identity.isDeletedIn(state)) {
      throw new HttpError(
              GONE,
              "deleted",
              "log=%s was deleted after entryNumber=%d: a later log with its name starts at offset=-1"
                  .formatted(log, state.createdAfter()))
          .withHeader(StreamHeaders.CREATED_AFTER, state.createdAfter())
          .withHeader(StreamHeaders.FIRST_ENTRY, state.firstEntryNumber());
    }
  }

  /** Refuses a write whose {@code expectedRevision}, if any, is not that of {@code state}. */
  public static void checkRevision(String log, LogState state, @Nullable Long expectedRevision) {
    if (expectedRevision != null && expectedRevision != LogRevision.getRevision(state)) {
      throw createRevisionChanged(log, expectedRevision);
    }
  }

  static HttpError createRevisionChanged(String log, long expectedRevision) {
    return new HttpError(
        PRECONDITION_FAILED,
        "version-changed",
        "log=%s has changed since Gemlog-Revision=%d".formatted(log, expectedRevision));
  }

  /** Returns whether only the state of the log tells how to respond to {@code failure}. */
  public static boolean isUnexplainedConflict(Throwable failure) {
    return failure instanceof ConflictException && !(failure instanceof FencedException);
  }

  /** Returns the error for a fenced write, or else {@code failure}. */
  public static Throwable translateFence(Throwable failure) {
    return failure instanceof FencedException
        ? new HttpError(PRECONDITION_FAILED, "fenced", String.valueOf(failure.getMessage()))
        : failure;
  }

  public static HttpError createRemoved(TrimmedException removal) {
    String code = removal instanceof DeletedException ? "deleted" : "trimmed";
    return new HttpError(GONE, code, String.valueOf(removal.getMessage()))
        .withHeader(StreamHeaders.FIRST_ENTRY, removal.getFirstEntryNumber());
  }

  public static void checkAttemptCount(String log, int attemptCount) {
    if (attemptCount > MAX_WRITE_ATTEMPTS) {
      throw HttpError.ofOverloaded(
          "other writers changed log="
              + log
              + " during each of "
              + MAX_WRITE_ATTEMPTS
              + " attempts");
    }
  }

  public static HttpError createUnsupported(String feature) {
    // 501 would be more exact, but the protocol's clients retry every 5xx status.
    return new HttpError(BAD_REQUEST, "unsupported", "Gemlog does not support " + feature);
  }
}
