package io.gemlog.client;

import java.util.concurrent.CompletableFuture;

/** The request had no effect and never will, so it is safe to repeat. */
public sealed class RejectedException extends GemlogException
    permits IncompleteLogException, IncompleteListingException, StaleWriteIdException {
  private static final long serialVersionUID = 1;

  /** Why a request was rejected. */
  public enum Reason {
    /** An argument is malformed or exceeds a limit. */
    INVALID,
    /**
     * The client holds too many incomplete requests, bytes or subscriptions, or more requests than
     * an overloaded shard can complete soon.
     */
    BUFFER_FULL,
    /** The timeout passed. The message names what the request last waited for. */
    TIMEOUT,
    /** The token does not permit the request. */
    FORBIDDEN,
    /** A salvage has sealed the log, which may have lost entries. */
    SEALED,
    /** An earlier append of the same {@link AppendPipeline} was not accepted. */
    PREDECESSOR_FAILED,
    /** The servers refuse this client, or broke the protocol. */
    INCOMPATIBLE,
    /** The client is closed. */
    CLOSED,

    /** A server of the log's shard has no room for the write. Trims and deletes still succeed. */
    STORAGE_FULL,
    /** A recovery or a restore may have replaced the entry before a cursor. */
    HISTORY_CHANGED,
    /** The write would exceed the logs or bytes of a quota. Trims and deletes still succeed. */
    QUOTA_EXCEEDED,
    /** The writes under a prefix are ahead of its quota's rate. Repeat the write after a delay. */
    RATE_LIMITED,
    /** The logs under a prefix of the name are being deleted. */
    PREFIX_DELETING
  }

  private final Reason reason;

  public RejectedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns a future that has failed because of an invalid argument. */
  static <T> CompletableFuture<T> createInvalidFuture(String message) {
    return CompletableFuture.failedFuture(new RejectedException(Reason.INVALID, message));
  }
}
