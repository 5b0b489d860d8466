package io.gemlog.protocol.message;

import io.gemlog.protocol.message.SessionMessage.Hello;

/** The protocol version at one end of a connection: the lower of those in the two Hellos. */
public final class VersionNegotiation {
  private int sentVersion = SessionMessage.PROTOCOL_VERSION;
  private int receivedVersion = 1;

  /** Must precede the encoding of {@code message}. */
  public void recordSent(Message message) {
    if (message instanceof Hello hello) {
      sentVersion = hello.protocolVersion();
    }
  }

  public void recordReceived(Message message) {
    if (message instanceof Hello hello) {
      receivedVersion = hello.protocolVersion();
    }
  }

  public int getVersion() {
    return Math.min(sentVersion, receivedVersion);
  }
}
