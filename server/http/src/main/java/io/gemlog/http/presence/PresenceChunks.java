package io.gemlog.http.presence;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.http.transport.Content;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import java.util.List;

/** The chunks of a presence request, which docs/presence.md specifies. Each starts with a type. */
final class PresenceChunks {
  // From a tab.
  static final int SET_VALUE = 0;
  static final int CLEAR_VALUE = 1;
  static final int ACKNOWLEDGE = 2;

  // From the server.
  private static final int JOINED = 0;
  private static final int FRAME = 1;
  private static final int REFUSAL = 2;

  /** A frame with the encoding that all tabs of a room share. */
  record EncodedFrame(PresenceFrame frame, Content content, int sizeBytes) {
    /** Returns whether the frame would only return a tab's own change to it. */
    boolean isEchoOf(long connectionId) {
      List<PresenceState> states = frame.states();
      return !frame.startsListing()
          && !frame.endsListing()
          && (states.isEmpty()
              || (states.size() == 1 && states.getFirst().connectionId() == connectionId));
    }
  }

  private PresenceChunks() {}

  static Content encodeJoined(long connectionId) {
    return Content.ofBytes(
        ByteWriter.encode(writer -> writer.writeByte(JOINED).writeLong(connectionId)));
  }

  /** The sequences are last, where a client of release 0.3.0 ignores them. */
  static EncodedFrame encodeFrame(PresenceFrame frame) {
    byte[] bytes =
        ByteWriter.encode(
            writer -> {
              frame.writeTo(writer.writeByte(FRAME));
              frame.states().forEach(state -> writer.writeVarLong(state.sequence()));
            });
    return new EncodedFrame(frame, Content.ofBytes(bytes), bytes.length);
  }

  static Content encodeRefusal(String message) {
    byte[] text = message.getBytes(UTF_8);
    return Content.ofBytes(
        ByteWriter.encode(writer -> writer.writeByte(REFUSAL).writeRawBytes(text, 0, text.length)));
  }
}
