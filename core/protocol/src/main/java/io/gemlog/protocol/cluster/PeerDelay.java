package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * What one server has measured about the responses of one of its peers.
 *
 * @param overduePermille the fraction of roughly the last 10 s in which a response was overdue
 * @param cause why the last late response was late
 * @param unreachable whether the peer has been failed for some seconds, and not for its disk
 */
public record PeerDelay(
    Member server,
    Lateness lateness,
    int overduePermille,
    SlowServer.Cause cause,
    boolean unreachable) {

  /** For how long responses have been overdue. */
  public enum Lateness {
    NONE,
    /** No longer than an occasional pause explains. */
    BRIEF,
    /** Long enough to exchange the peer for a spare server, which costs no copy. */
    REPEATED,
    /**
     * For {@code slow-peer-timeout}, which justifies a copy less. Only {@link #NONE} follows it.
     */
    LASTING;

    public boolean isAtLeast(Lateness other) {
      return compareTo(other) >= 0;
    }
  }

  public void writeTo(ByteWriter writer) {
    server.writeTo(writer);
    writer.writeEnum(lateness).writeVarLong(overduePermille);
    writer.writeEnum(cause).writeBoolean(unreachable);
  }

  public static PeerDelay readFrom(ByteReader reader) {
    return new PeerDelay(
        Member.readFrom(reader),
        reader.readEnum(Lateness.values()),
        reader.readVarInt(),
        reader.readEnum(SlowServer.Cause.values()),
        reader.readBoolean());
  }
}
