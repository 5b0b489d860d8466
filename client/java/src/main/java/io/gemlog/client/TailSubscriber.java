package io.gemlog.client;

import io.gemlog.protocol.Entry;
import java.util.concurrent.Flow;

/** A subscriber that needs to know whether it has caught up, or is within an atomic batch. */
public interface TailSubscriber extends Flow.Subscriber<Entry> {
  /**
   * Reports where the log ended when the server sent the next entries. A server of protocol version
   * 1 does not report it.
   */
  void onLastEntryNumber(long lastEntryNumber);
}
