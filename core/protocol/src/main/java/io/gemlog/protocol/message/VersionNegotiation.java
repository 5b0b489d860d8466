package io.gemlog.protocol.message;

import io.gemlog.protocol.message.SessionMessage.Hello;

/**
 * The protocol version at one end of a connection: the lower of those in the two Hellos.
 *
 * <p>The connecting side writes up to its Hello in version 1, which every release can decode, and
 * from then on in its own version. No field is therefore dropped while the other Hello is in
 * transit.
 */
public final class VersionNegotiation {
  private int version = SessionMessage.PROTOCOL_VERSION;
  private boolean hasHello;

  /** Returns the version in which to encode {@code message}. */
  public int recordSent(Message message) {
    // A relay is a node that has already responded, so it decodes this version.
    int messageVersion = hasHello || message instanceof SessionMessage.Relay ? version : 1;
    recordReceived(message);
    return messageVersion;
  }

  public void recordReceived(Message message) {
    if (message instanceof Hello hello) {
      version = Math.min(version, hello.protocolVersion());
      hasHello = true;
    }
  }

  public int getVersion() {
    return version;
  }
}
