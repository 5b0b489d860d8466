package io.gemlog.runtime;

import io.gemlog.protocol.message.Message;

/** An ordered stream of messages in each direction. Only its event loop may call it. */
public interface Connection {
  /**
   * Encodes {@code message} now and sends it at the end of the loop iteration, in one frame with
   * the others. It does nothing on a closed connection.
   */
  void send(Message message);

  /**
   * Like {@link #send}, but a busy loop may keep a small frame open, for further messages, until it
   * has time to write to the socket.
   */
  default void sendBatched(Message message) {
    send(message);
  }

  /** Returns the protocol version in which {@link #send} encodes: 1 until a Hello has arrived. */
  int getVersion();

  /** Returns the number of bytes that the socket has not yet accepted. */
  long getQueuedBytes();

  /** Returns the number of bytes that have arrived, those of an incomplete message included. */
  default long getReceivedBytes() {
    return 0;
  }

  /**
   * Returns whether the buffers that all clients of a node share can take {@code bytes} of output.
   * A client that is sent more may be disconnected. Other connections always have capacity.
   */
  default boolean hasBufferCapacity(long bytes) {
    return true;
  }

  /** Counts the buffers of this connection as those of {@code client}, for which it was opened. */
  default void chargeBuffersTo(Connection client) {}

  /** Stops or resumes reading from the socket. Messages already read are still delivered. */
  void setReadEnabled(boolean enabled);

  /** Sends what the socket accepts at once, then closes. The handler gets no further call. */
  void close();
}
