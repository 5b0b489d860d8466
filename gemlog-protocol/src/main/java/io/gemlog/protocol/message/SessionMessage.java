package io.gemlog.protocol.message;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Messages that every kind of connection uses: the handshake, liveness and the cluster view. */
public sealed interface SessionMessage extends Message {
  int PROTOCOL_VERSION = 1;

  /** The kind of process at one end of a connection. */
  enum Role {
    CLIENT,
    SERVER,
    CONTROLLER
  }

  /**
   * The first message in each direction. The connecting side need not wait for the other's.
   *
   * @param clusterId empty from a client that accepts any cluster
   * @param id the node's id, or the client's random id
   * @param incarnation a server's incarnation, or 0
   * @param clockMillis the sender's clock, in Unix milliseconds
   * @param token a client's access token, or empty
   */
  record Hello(
      int protocolVersion,
      String clusterId,
      Role role,
      long id,
      long incarnation,
      long clockMillis,
      String token)
      implements SessionMessage {

    /** Returns why a node of {@code localClusterId} must refuse the sender, or null. */
    public @Nullable String findIncompatibility(String localClusterId) {
      if (protocolVersion != PROTOCOL_VERSION) {
        return "protocolVersion=%d is not supported: expected %d"
            .formatted(protocolVersion, PROTOCOL_VERSION);
      }
      boolean acceptsAnyCluster = role == Role.CLIENT && clusterId.isEmpty();
      return acceptsAnyCluster || clusterId.equals(localClusterId)
          ? null
          : "clusterId=%s does not match clusterId=%s".formatted(clusterId, localClusterId);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(protocolVersion).writeString(clusterId).writeEnum(role).writeLong(id);
      writer.writeVarLong(incarnation).writeLong(clockMillis).writeString(token);
    }

    /** Omits the token, which is a secret. */
    @Override
    public String toString() {
      return "Hello[clusterId=%s, role=%s, id=%d, incarnation=%d]"
          .formatted(clusterId, role, id, incarnation);
    }

    static Hello readFrom(ByteReader reader) {
      return new Hello(
          reader.readVarInt(),
          reader.readString(),
          reader.readEnum(Role.values()),
          reader.readLong(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readString());
    }
  }

  /** Says why the sender is about to close the connection. Reconnecting will not help. */
  record Goodbye(String reason) implements SessionMessage {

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

  /** Answers a {@link Ping} with the index of the sender's view. */
  record Pong(long viewIndex) implements SessionMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(viewIndex);
    }

    static Pong readFrom(ByteReader reader) {
      return new Pong(reader.readVarLong());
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
