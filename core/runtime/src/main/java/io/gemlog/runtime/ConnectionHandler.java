package io.gemlog.runtime;

import io.gemlog.protocol.message.Message;

/** Receives the events of one {@link Connection}, never from within a call on it. */
public interface ConnectionHandler {
  void onMessage(Message message);

  /**
   * The socket has accepted a backlog: output that it did not accept at once, or 64 KiB or more
   * sent in one loop iteration. A sender that pauses on {@link Connection#getQueuedBytes} resumes
   * here.
   */
  default void onDrained() {}

  /**
   * The connection failed or the other side closed it.
   *
   * @param refused whether the attempt to connect was refused, which shows that nothing listens
   */
  void onClose(boolean refused, String reason);
}
