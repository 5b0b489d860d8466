package io.gemlog.http.transport;

/**
 * Decides when a WebSocket gets a heartbeat, and when its peer counts as gone. It counts checks
 * instead of time, so that a paused server does not blame its clients. Owned by the loop. See
 * journal/idle-tabs.md.
 */
final class SocketLiveness {
  static final int CHECK_INTERVAL_SECONDS = 5;

  /** At most 25 s, so that the browser client, which pings after 28.5 s, need not. */
  private static final int SILENT_CHECKS_BEFORE_HEARTBEAT = 5;

  private static final int PONG_TIMEOUT_CHECKS = 3;

  /** The ping waits behind earlier output, which is assumed to move at 4 KiB/s or more. */
  private static final int MIN_BYTES_PER_CHECK = CHECK_INTERVAL_SECONDS * (4 << 10);

  /** More than a socket and its backlog hold. */
  private static final int MAX_BYTES_IN_TRANSIT = 16 << 20;

  enum Action {
    NONE,
    SEND_HEARTBEAT,
    CLOSE
  }

  private int checksSinceInput;
  private int checksSinceOutput;
  private long bytesInTransit;

  /** The checks until an unanswered heartbeat times out, or 0. */
  private long remainingChecks;

  void recordInput() {
    checksSinceInput = 0;
    remainingChecks = 0;
  }

  void recordOutput(int bytes) {
    checksSinceOutput = 0;
    bytesInTransit = Math.min(bytesInTransit + bytes, MAX_BYTES_IN_TRANSIT);
  }

  Action runCheck() {
    bytesInTransit = Math.max(0, bytesInTransit - MIN_BYTES_PER_CHECK);
    if (remainingChecks > 0) {
      return --remainingChecks == 0 ? Action.CLOSE : Action.NONE;
    }
    if (Math.max(++checksSinceInput, ++checksSinceOutput) < SILENT_CHECKS_BEFORE_HEARTBEAT) {
      return Action.NONE;
    }
    remainingChecks = PONG_TIMEOUT_CHECKS + bytesInTransit / MIN_BYTES_PER_CHECK;
    return Action.SEND_HEARTBEAT;
  }
}
