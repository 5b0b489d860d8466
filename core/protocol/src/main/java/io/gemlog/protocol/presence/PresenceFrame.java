package io.gemlog.protocol.presence;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The latest states of the connections that have changed since a watcher's previous frame. Clients
 * and WebSockets get the same encoding.
 *
 * @param startsListing whether this and the next frames list every state. A watcher keeps a state
 *     that the listing lacks for a grace period, since its owner may be about to resend it
 * @param endsListing whether that listing is complete
 */
public record PresenceFrame(
    boolean startsListing, boolean endsListing, List<PresenceState> states) {
  /** Asks the watcher to show that it is alive, by granting credit. */
  public static final PresenceFrame PROBE = new PresenceFrame(false, false, List.of());

  /** Returns what the frame subtracts from a Java client's credit. */
  public int getCostBytes() {
    int bytes = 0;
    for (PresenceState state : states) {
      bytes += state.getCostBytes();
    }
    return bytes;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(startsListing).writeBoolean(endsListing);
    writer.writeList(states, PresenceState::writeTo);
  }

  public static PresenceFrame readFrom(ByteReader reader) {
    return new PresenceFrame(
        reader.readBoolean(), reader.readBoolean(), reader.readList(PresenceState::readFrom));
  }
}
