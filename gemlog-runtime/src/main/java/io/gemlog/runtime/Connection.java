package io.gemlog.runtime;

import io.gemlog.protocol.message.Message;

/** An ordered stream of messages in each direction. Only its event loop may call it. */
public interface Connection {
  /**
   * Encodes {@code message} now and sends it at the end of the loop iteration, in one frame with
   * the others. It does nothing on a closed connection.
   */
  void send(Message message);

  /** Returns the number of bytes that the socket has not yet accepted. */
  long getQueuedBytes();

  /** Stops or resumes reading from the socket. Messages already read are still delivered. */
  void setReadEnabled(boolean enabled);

  /** Sends what the socket accepts at once, then closes. The handler gets no further call. */
  void close();
}
