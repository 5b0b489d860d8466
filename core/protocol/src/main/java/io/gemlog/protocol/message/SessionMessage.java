package io.gemlog.protocol.message;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ServerHistory;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Messages that every kind of connection uses: the handshake, liveness and the cluster view. */
public sealed interface SessionMessage extends Message {
  /** The highest protocol version, and feature level, of this build. */
  int PROTOCOL_VERSION = 2;

  /** The kind of process at one end of a connection. */
  enum Role {
    CLIENT,
    SERVER,
    CONTROLLER
  }

  /**
   * The first message in each direction. The connecting side need not wait for the other's, but
   * writes version 1 until it arrives.
   *
   * @param protocolVersion the highest version that the sender and this build support
   * @param clusterId empty from a client that accepts any cluster
   * @param id the node's id, or the client's random id
   * @param incarnation a server's incarnation, or 0
   * @param clockMillis the sender's clock, in Unix milliseconds
   * @param token a client's access token, a node's bootstrap id, or empty. Nodes present no access
   *     token, and this is the only field that a node of version 1 ignores
   * @param history present in a registered server's response to a client of version 2
   */
  record Hello(
      int protocolVersion,
      String clusterId,
      Role role,
      long id,
      long incarnation,
      long clockMillis,
      String token,
      @Nullable ServerHistory history)
      implements SessionMessage {

    public Hello(
        int protocolVersion,
        String clusterId,
        Role role,
        long id,
        long incarnation,
        long clockMillis,
        String token) {
      this(protocolVersion, clusterId, role, id, incarnation, clockMillis, token, null);
    }

    public Hello withHistory(ServerHistory newHistory) {
      return new Hello(
          protocolVersion, clusterId, role, id, incarnation, clockMillis, token, newHistory);
    }

    /** Returns a node's greeting with {@code bootstrapId}, if that is positive. */
    public Hello withBootstrapId(long bootstrapId) {
      String text = bootstrapId <= 0 ? "" : Long.toHexString(bootstrapId);
      return new Hello(
          protocolVersion, clusterId, role, id, incarnation, clockMillis, text, history);
    }

    public boolean hasBootstrapId() {
      return role != Role.CLIENT && !token.isEmpty();
    }

    /** Returns why a node of {@code localBootstrapId} must refuse the sender, or null. */
    public @Nullable String findBootstrapMismatch(long localBootstrapId) {
      return !hasBootstrapId() || localBootstrapId == 0 || matchesBootstrapId(localBootstrapId)
          ? null
          : ("bootstrapId=%s does not match bootstrapId=%x: the cluster was bootstrapped again,"
                  + " and a node of the earlier cluster can join only with an empty data directory")
              .formatted(token, Math.max(0, localBootstrapId));
    }

    /** A cluster that has had its id since its creation was never at feature level 1. */
    private boolean matchesBootstrapId(long localBootstrapId) {
      try {
        long senderId = Long.parseUnsignedLong(token, 16);
        return localBootstrapId == ClusterMetadata.LEVEL_1_BOOTSTRAP_ID
            ? !ClusterMetadata.isOriginalId(senderId)
            : senderId == localBootstrapId;
      } catch (NumberFormatException e) {
        return false;
      }
    }

    /** Returns why a node of {@code localClusterId} must refuse the sender, or null. */
    public @Nullable String findIncompatibility(String localClusterId) {
      boolean acceptsAnyCluster = role == Role.CLIENT && clusterId.isEmpty();
      return acceptsAnyCluster || clusterId.equals(localClusterId)
          ? null
          : "clusterId=%s does not match clusterId=%s".formatted(clusterId, localClusterId);
    }

    /**
     * Writes the version as the number 1, padded to {@code protocolVersion} bytes. A receiver of
     * version 1 accepts no other number and no further field, but ignores the padding.
     */
    @Override
    public void writeTo(ByteWriter writer) {
      for (int version = 1; version <= protocolVersion; version++) {
        writer.writeByte((version == 1 ? 1 : 0) | (version < protocolVersion ? 0x80 : 0));
      }
      writer.writeString(clusterId).writeEnum(role).writeLong(id);
      writer.writeVarLong(incarnation).writeLong(clockMillis).writeString(token);
      if (writer.getVersion() >= 2) {
        writer.writeNullable(history, ServerHistory::writeTo);
      }
    }

    /** Omits the token, which is a secret. */
    @Override
    public String toString() {
      return "Hello[clusterId=%s, role=%s, id=%d, incarnation=%d]"
          .formatted(clusterId, role, id, incarnation);
    }

    static Hello readFrom(ByteReader reader) {
      int versionOffset = reader.getOffset();
      int lowestVersion = MessageCodec.checkVersion(reader.readVarLong());
      int paddingBytes = reader.getOffset() - versionOffset - 1;
      return new Hello(
          Math.min(lowestVersion + paddingBytes, PROTOCOL_VERSION),
          reader.readString(),
          reader.readEnum(Role.values()),
          reader.readLong(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readString(),
          reader.getVersion() >= 2 ? reader.readNullable(ServerHistory::readFrom) : null);
    }
  }

  /** Says why the sender is about to close the connection. Reconnecting will not help. */
  record Goodbye(String reason) implements SessionMessage {
    /** Starts the reason for a frame that cannot be decoded, in every version. */
    public static final String MALFORMED_INPUT = "malformed input: ";

    /** Returns false if a new connection may succeed, as after a frame was corrupted in transit. */
    public boolean isPermanent() {
      return !reason.startsWith(MALFORMED_INPUT);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeString(reason);
    }

    static Goodbye readFrom(ByteReader reader) {
      return new Goodbye(reader.readString());
    }
  }

  /**
   * Precedes a client's {@link Hello}, and asks the receiver to pass the whole connection on to the
   * data server at {@code target}, which the client cannot reach itself.
   */
  record Relay(Address target) implements SessionMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      target.writeTo(writer);
    }

    static Relay readFrom(ByteReader reader) {
      return new Relay(Address.readFrom(reader));
    }
  }

  /** Asks for a {@link Pong}. */
  record Ping() implements SessionMessage {

    @Override
    public void writeTo(ByteWriter writer) {}

    static Ping readFrom(ByteReader reader) {
      return new Ping();
    }
  }

  /**
   * Answers a {@link Ping} with the index of the sender's view.
   *
   * @param clockMillis the sender's wall clock, or 0 to a client and in version 1
   */
  record Pong(long viewIndex, long clockMillis) implements SessionMessage {
    public Pong(long viewIndex) {
      this(viewIndex, 0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(viewIndex);
      if (writer.getVersion() >= 2) {
        writer.writeLong(clockMillis);
      }
    }

    static Pong readFrom(ByteReader reader) {
      return new Pong(reader.readVarLong(), reader.getVersion() >= 2 ? reader.readLong() : 0);
    }
  }

  /**
   * Asks for the changes after {@code afterIndex}. The receiver answers at once, even if it has
   * none.
   *
   * @param follow whether to push later changes too; false cancels an earlier request to do so
   */
  record FetchView(long afterIndex, boolean follow) implements SessionMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(afterIndex).writeBoolean(follow);
    }

    static FetchView readFrom(ByteReader reader) {
      return new FetchView(reader.readVarLong(), reader.readBoolean());
    }
  }

  /** Carries committed changes of the configuration log. */
  record ViewUpdate(ClusterDelta delta) implements SessionMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      delta.writeTo(writer);
    }

    static ViewUpdate readFrom(ByteReader reader) {
      return new ViewUpdate(ClusterDelta.readFrom(reader));
    }
  }
}
