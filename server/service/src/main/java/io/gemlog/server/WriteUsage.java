package io.gemlog.server;

/** What one connection has of the resources that {@link WriteAdmission} divides. */
final class WriteUsage {
  /** The memory of its waiting and uncommitted writes. */
  long pendingBytes;

  /** The part of {@link #pendingBytes} that belongs to small writes. */
  long smallBytes;

  /** The time until which the writes that passed a late flush have used up its rate. */
  long bypassEndNanos = Long.MIN_VALUE;
}
