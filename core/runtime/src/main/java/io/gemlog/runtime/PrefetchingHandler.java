package io.gemlog.runtime;

import io.gemlog.protocol.message.Message;
import java.util.List;

/** A handler that overlaps the cache misses of the messages in one frame. */
public interface PrefetchingHandler extends ConnectionHandler {
  /**
   * Hints at the next calls of {@link #onMessage}, and must change no state. A connection need not
   * call it.
   */
  void prefetchMessages(List<Message> messages);
}
