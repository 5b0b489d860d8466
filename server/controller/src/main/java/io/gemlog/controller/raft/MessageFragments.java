package io.gemlog.controller.raft;

import static io.gemlog.protocol.Checks.checkState;
import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControllerMessage.Fragment;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.runtime.Connection;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Carries a snapshot or a log that exceeds a frame as consecutive messages. An instance reassembles
 * those of one connection, and is owned by the event loop.
 */
public final class MessageFragments {
  private static final int FRAGMENT_BYTES = Limits.MAX_FRAME_BYTES / 2;

  /** Twice the largest log: a view, the recovery archive and the entries after a snapshot. */
  private static final int MAX_MESSAGE_BYTES = 192 << 20;

  private ByteArrayOutputStream received = new ByteArrayOutputStream(0);

  static void sendMessage(Connection connection, Message message) {
    int payloadBytes =
        switch (message) {
          case RaftEnvelope envelope -> envelope.payload().length;
          case ProbeResult result -> result.log().length;
          default -> 0;
        };
    if (payloadBytes <= FRAGMENT_BYTES) {
      connection.send(message);
      return;
    }
    byte[] encoded =
        ByteWriter.encode(PROTOCOL_VERSION, writer -> MessageCodec.writeMessage(message, writer));
    for (int start = 0; start < encoded.length; start += FRAGMENT_BYTES) {
      int end = Math.min(start + FRAGMENT_BYTES, encoded.length);
      connection.send(new Fragment(Arrays.copyOfRange(encoded, start, end), end == encoded.length));
    }
  }

  /** Returns {@code message} itself, the message that this fragment completes, or null. */
  public @Nullable Message assembleMessage(Message message) {
    if (!(message instanceof Fragment fragment)) {
      return message;
    }
    received.writeBytes(fragment.bytes());
    checkState(
        received.size() <= MAX_MESSAGE_BYTES,
        "a controller's message exceeds maxBytes=%d",
        MAX_MESSAGE_BYTES);
    if (!fragment.last()) {
      return null;
    }
    byte[] encoded = received.toByteArray();
    received = new ByteArrayOutputStream(0);
    return MessageCodec.readMessage(new ByteReader(encoded).setVersion(PROTOCOL_VERSION));
  }
}
