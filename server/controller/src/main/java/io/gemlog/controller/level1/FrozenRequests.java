package io.gemlog.controller.level1;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of servers, as release 0.1.0 encoded them. */
final class FrozenRequests {
  private FrozenRequests() {}

  record DiskState(
      long diskId, long incarnation, long logPosition, boolean cleanShutdown, boolean damaged) {
    DiskState(ByteReader reader) {
      this(
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readBoolean());
    }
  }

  record Register(
      int serverId,
      long expectedIncarnation,
      long processId,
      ServerLocation location,
      DiskState disk) {
    Register(ByteReader reader) {
      this(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readLong(),
          ServerLocation.readFrom(reader),
          new DiskState(reader));
    }
  }

  /** A shard with one of its versions, or with its load. */
  record ShardValue(int shard, long value) {
    ShardValue(ByteReader reader) {
      this(reader.readVarInt(), reader.readVarLong());
    }
  }

  record Report(
      Member sender,
      long logPosition,
      boolean quarantined,
      List<ShardValue> settledVersions,
      List<ShardValue> loads) {
    Report(ByteReader reader) {
      this(
          Member.readFrom(reader),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readList(ShardValue::new),
          reader.readList(ShardValue::new));
    }
  }

  record Proposal(
      int shard,
      long expectedVersion,
      List<Member> members,
      Position durablePosition,
      boolean coldRecovery,
      @Nullable Member comparedMember,
      String reason) {
    Proposal(ByteReader reader) {
      this(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readList(Member::readFrom),
          Position.readFrom(reader),
          reader.readBoolean(),
          reader.readNullable(Member::readFrom),
          reader.readString());
    }
  }

  record Floor(int shard, long epoch, Position position) {
    Floor(ByteReader reader) {
      this(reader.readVarInt(), reader.readVarLong(), Position.readFrom(reader));
    }
  }
}
