package io.gemlog.runtime;

import io.gemlog.protocol.message.Message;

/** Receives the events of one {@link Connection}, never from within a call on it. */
public interface ConnectionHandler {
  void onMessage(Message message);

  /** The queued bytes have dropped to zero after a write that the socket did not accept whole. */
  default void onDrained() {}

  /**
   * The connection failed or the other side closed it.
   *
   * @param refused whether the attempt to connect was refused, which shows that nothing listens
   */
  void onClose(boolean refused, String reason);
}
