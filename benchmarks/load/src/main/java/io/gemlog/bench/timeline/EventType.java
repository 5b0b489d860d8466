package io.gemlog.bench.timeline;

/** What a {@link TraceEvent} records. */
enum EventType {
  /** The server has proposed to replace the version {@code value} of a shard. */
  PROPOSED,
  /** The version {@code value} of a shard has arrived. */
  RECEIVED,
  /** The server has installed that version, and all that arrived with it. */
  INSTALLED,
  /** The last follower of a shard has acknowledged the stream that its primary started. */
  ACKNOWLEDGED,
  /** The first write has arrived at the new primary of a shard. */
  WRITE_RECEIVED,
  /** The server has sent the result of that write. */
  WRITE_ANSWERED,
  /** A peer has sent nothing for {@code value} ms since a request, or again has if that is 0. */
  SILENCE,
  /** A peer has owed an acknowledgment for {@code value} ms, or has sent it if that is 0. */
  ACKNOWLEDGMENT_DELAY,
  /** The server's own event loop has been held up for {@code value} ms. */
  LOOP_STALL
}
