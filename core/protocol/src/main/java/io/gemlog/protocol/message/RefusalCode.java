package io.gemlog.protocol.message;

/** Why a server refused an attempt. Except for {@link #INTERRUPTED}, the attempt had no effect. */
public enum RefusalCode {
  /** The request is malformed or exceeds a limit. Final. */
  INVALID,
  /** The token does not permit the request. Final. */
  FORBIDDEN,
  /** A salvage has sealed the log. Final. */
  SEALED,
  /** The subscription's next entry is trimmed. The value is the first entry number. Final. */
  TRIMMED,
  /** The server is not the shard's primary. The value is its view index. */
  NOT_PRIMARY,
  /** The server stopped being the primary while the write was pending. It may still take effect. */
  INTERRUPTED,
  /** The server's queues are full. Retry after a delay. */
  OVERLOADED,
  /** The shard has too few members, or the data awaits repair. Retry after a delay. */
  UNAVAILABLE,
  /**
   * The primary has not processed the write's {@code previousId}. Resend the writes in order. The
   * value is 0 or {@link ClientMessage.Refusal#PROPERTIES_LIMIT_EXCEEDED}.
   */
  OUT_OF_ORDER,
  /**
   * The write's {@code createdMillis} is outside the deduplication horizon, so the shard cannot
   * tell whether an earlier attempt took effect. The value is a timestamp that the shard accepts.
   */
  EXPIRED,
  /** The client has already completed this write, or the shard has processed a later one. Final. */
  SUPERSEDED,
  /** The subscription's condition is false. The value is the last entry number. Final. */
  CONDITION_FAILED,

  /** A server of the shard has no room for the write. Final. */
  STORAGE_FULL,
  /** The shard lacks the history that the request required. Final. */
  ROLLED_BACK,
  /** The log has many subscribers. The value is the id of a backup that should serve this one. */
  USE_BACKUP,
  /**
   * The log of a subscription or cursor was deleted. The value is the name's first entry number.
   * Final.
   */
  DELETED,
  /**
   * The shard cannot prove that it has the entry before a cursor of another branch, or every change
   * after a position of the change feed. Final.
   */
  HISTORY_CHANGED,
  /** The write would exceed the logs or the bytes of a quota. Final. */
  QUOTA_EXCEEDED,
  /** The writes under a quota are ahead of its rate. Final. */
  RATE_LIMITED,
  /** The logs under a prefix of the name are being deleted. Final. */
  PREFIX_DELETING,
  /**
   * The {@link io.gemlog.protocol.WriteId} of a write is superseded, or its date is outside the
   * deduplication horizon. The value is the shard's clock. Final.
   */
  STALE_WRITE_ID;

  /**
   * Returns whether the primary lets the later writes of the connection pass a write with this
   * refusal. They may be those of other tenants or writers.
   */
  public boolean letsSuccessorsPass() {
    return isTenantRefusal() || this == STALE_WRITE_ID;
  }

  /** Returns whether a tenant rule has refused a write. */
  public boolean isTenantRefusal() {
    return this == QUOTA_EXCEEDED || this == RATE_LIMITED || this == PREFIX_DELETING;
  }
}
