package io.gemlog.protocol.message;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerHistory;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Messages that every kind of connection uses: the handshake, liveness and the cluster view. */
public sealed interface SessionMessage extends Message {
  /** The version of this build's messages and stored encodings. All nodes must have the same. */
  int PROTOCOL_VERSION = 4;

  /** The earliest version of a client that a node serves. */
  int MIN_CLIENT_PROTOCOL_VERSION = 2;

  /** The kind of process at one end of a connection. */
  enum Role {
    CLIENT,
    SERVER,
    CONTROLLER
  }

  /**
   * The first message in each direction. The connecting side need not wait for the other's.
   *
   * @param protocolVersion the highest version that the sender supports
   * @param clusterId empty from a client that accepts any cluster
   * @param id the node's id, or the client's random id
   * @param incarnation a server's incarnation; in a controller's response to a server, an id of its
   *     process; from a server's HTTP gateway, {@link #GATEWAY_INCARNATION}; otherwise 0
   * @param clockMillis the sender's clock, in Unix milliseconds
   * @param token a client's access token, a node's bootstrap id, or empty
   * @param history present in a registered server's response to a client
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
    public static final long GATEWAY_INCARNATION = 1;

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

    /** A client from version 3 refuses a node of another version, so it is greeted in its own. */
    public Hello toResponse(Hello request) {
      int version =
          request.role == Role.CLIENT && request.protocolVersion >= 3
              ? Math.min(protocolVersion, request.protocolVersion)
              : protocolVersion;
      return new Hello(version, clusterId, role, id, incarnation, clockMillis, token, history);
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

    public boolean isFromGateway() {
      return role == Role.CLIENT && incarnation == GATEWAY_INCARNATION;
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

    /** A cluster that has had its id since its creation was not migrated from release 0.1.0. */
    private boolean matchesBootstrapId(long localBootstrapId) {
      try {
        long senderId = Long.parseUnsignedLong(token, 16);
        return localBootstrapId == ClusterMetadata.UNASSIGNED_BOOTSTRAP_ID
            ? !ClusterMetadata.isOriginalId(senderId)
            : senderId == localBootstrapId;
      } catch (NumberFormatException e) {
        return false;
      }
    }

    /** Returns why a process of {@code localClusterId} must refuse the sender, or null. */
    public @Nullable String findIncompatibility(String localClusterId) {
      boolean acceptsAnyCluster = role == Role.CLIENT && clusterId.isEmpty();
      return acceptsAnyCluster || clusterId.equals(localClusterId)
          ? findVersionMismatch()
          : "clusterId=%s does not match clusterId=%s".formatted(clusterId, localClusterId);
    }

    /** Returns why this build cannot work with the sender, or null. */
    public @Nullable String findVersionMismatch() {
      if (role == Role.CLIENT) {
        return protocolVersion >= MIN_CLIENT_PROTOCOL_VERSION
            ? null
            : "the client has protocolVersion=%d, but the cluster needs at least protocolVersion=%d: upgrade the client"
                .formatted(protocolVersion, MIN_CLIENT_PROTOCOL_VERSION);
      }
      return protocolVersion == PROTOCOL_VERSION
          ? null
          : "%s-%d has protocolVersion=%d, but its peer has protocolVersion=%d: releases cannot be mixed. To upgrade, stop every node, and then start them all with the new release"
              .formatted(
                  role.name().toLowerCase(Locale.ROOT),
                  role == Role.SERVER ? Partitions.getServerId((int) id) : id,
                  protocolVersion,
                  PROTOCOL_VERSION);
    }

    /**
     * Writes the version as the number 1, padded to {@code protocolVersion} bytes. Every release
     * can decode that, and so give a clear reason for a refusal.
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
          lowestVersion + paddingBytes,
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
   * @param clockMillis the sender's wall clock, or 0 to a client
   */
  record Pong(long viewIndex, long clockMillis) implements SessionMessage {
    public Pong(long viewIndex) {
      this(viewIndex, 0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(viewIndex).writeLong(clockMillis);
    }

    static Pong readFrom(ByteReader reader) {
      return new Pong(reader.readVarLong(), reader.readLong());
    }
  }

  /**
   * From a gateway, with 0: asks for these messages. From a server: the results that follow may be
   * later than a revocation, which a view has from {@code viewIndex} on.
   */
  record RulesIndex(long viewIndex) implements SessionMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(viewIndex);
    }

    static RulesIndex readFrom(ByteReader reader) {
      return new RulesIndex(reader.readVarLong());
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
