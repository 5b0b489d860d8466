package io.gemlog.controller.level1;

import static io.gemlog.controller.level1.FrozenEntries.beginRequest;
import static io.gemlog.controller.level1.FrozenStateMachine.DECLARE_LOST_TAG;
import static io.gemlog.controller.level1.FrozenStateMachine.PROPOSE_TAG;
import static io.gemlog.controller.level1.FrozenStateMachine.RAISE_FLOORS_TAG;
import static io.gemlog.controller.level1.FrozenStateMachine.REPORT_TAG;
import static io.gemlog.controller.level1.FrozenStateMachine.SALVAGE_TAG;
import static io.gemlog.controller.level1.FrozenStateMachine.SET_DRAIN_STATE_TAG;

import io.gemlog.controller.level1.FrozenRequests.DiskState;
import io.gemlog.controller.level1.FrozenStateMachine.CommandType;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates entries of release 0.1.0 for the state of a log, often valid and often nearly so. */
record RandomEntries(ConfigurationLog log, Random random) {
  static final int SHARD_COUNT = 2;
  static final int SERVER_COUNT = 4;

  byte[] createEntry() {
    if (getView().getShardCount() > 0 && random.nextInt(6) == 0) {
      return ByteWriter.encode(this::writeSalvage);
    }
    return ByteWriter.encode(
        entry -> {
          entry.writeLong(random.nextLong());
          for (int count = random.nextInt(3); count > 0; count--) {
            writeCommand(entry);
          }
        });
  }

  private ClusterView getView() {
    return log.getState().getView();
  }

  private void writeCommand(ByteWriter entry) {
    if (getView().getServerCount() < SERVER_COUNT) {
      writeRegistration(entry);
      return;
    }
    int choice = random.nextInt(getView().getShardCount() == 0 ? 20 : 40);
    switch (choice) {
      case 0 -> pickMember().writeTo(beginRequest(DECLARE_LOST_TAG, entry));
      case 1 ->
          beginRequest(SET_DRAIN_STATE_TAG, entry)
              .writeVarLong(random.nextInt(SERVER_COUNT))
              .writeByte(random.nextInt(3));
      case 2 ->
          entry
              .writeEnum(CommandType.SET_CONTROLLERS)
              .writeList(List.of(new Address("controller", 1)), Address::writeTo);
      case 3, 4 -> writeTargets(entry);
      case 5, 6, 7 -> writeRegistration(entry);
      case 20, 21 -> writeFloor(pickShard(), entry);
      default -> {
        if (choice < 20) {
          writeReport(entry);
        } else {
          writeProposal(pickShard(), entry);
        }
      }
    }
  }

  private void writeTargets(ByteWriter entry) {
    entry.writeEnum(CommandType.SET_TARGETS).writeVarLong(SHARD_COUNT);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      entry.writeVarLong(shard).writeVarLong(3);
      random.ints(0, SERVER_COUNT).distinct().limit(3).forEach(entry::writeVarLong);
    }
  }

  private void writeRegistration(ByteWriter entry) {
    Member member = pickMember();
    DiskState disk =
        new DiskState(
            drawError(),
            Math.max(0, member.incarnation() - drawError()),
            100 * member.incarnation() + 50 - 50L * drawError(),
            random.nextBoolean(),
            drawError() == 1);
    FrozenEntries.writeRegistration(member, random.nextLong(), disk, entry);
  }

  private void writeReport(ByteWriter entry) {
    Member member = pickMember();
    member.writeTo(beginRequest(REPORT_TAG, entry));
    entry
        .writeVarLong(100 * member.incarnation() + random.nextInt(50))
        .writeBoolean(random.nextBoolean());
    entry.writeList(
        IntStream.range(0, getView().getShardCount())
            .filter(_ -> random.nextBoolean())
            .boxed()
            .toList(),
        (shard, output) ->
            output
                .writeVarLong(shard)
                .writeVarLong(getView().getShard(shard).version() + drawError() - drawError()));
    entry.writeVarLong(0); // No loads.
  }

  private void writeFloor(ShardConfiguration shard, ByteWriter entry) {
    pickMember().writeTo(beginRequest(RAISE_FLOORS_TAG, entry));
    entry.writeVarLong(1).writeVarLong(1); // The request id, and the number of floors.
    createPosition(shard)
        .writeTo(entry.writeVarLong(shard.shard()).writeVarLong(shard.epoch() - drawError()));
  }

  private void writeProposal(ShardConfiguration shard, ByteWriter entry) {
    boolean coldRecovery = random.nextBoolean();
    int count = coldRecovery ? 1 + drawError() : random.nextInt(1, 5);
    Stream<Member> drawn = Stream.generate(this::pickMember).limit(count);
    List<Member> members = (drawError() == 1 ? drawn : drawn.distinct()).toList();
    Member proposer = random.nextInt(4) == 0 ? pickMember() : members.getFirst();
    proposer.writeTo(beginRequest(PROPOSE_TAG, entry));
    entry.writeVarLong(1); // The number of proposals.
    entry.writeVarLong(shard.shard() + drawError()).writeVarLong(shard.version() - drawError());
    createPosition(shard).writeTo(entry.writeList(members, Member::writeTo));
    entry
        .writeBoolean(coldRecovery)
        .writeNullable(random.nextBoolean() ? pickMember() : null, Member::writeTo)
        .writeString("r".repeat(300 * drawError()));
  }

  private void writeSalvage(ByteWriter writer) {
    ShardConfiguration shard = pickShard();
    beginRequest(SALVAGE_TAG, writer.writeLong(0))
        .writeVarLong(shard.shard())
        .writeVarLong(shard.version() - drawError());
    writer.writeList(
        Stream.generate(this::pickMember).limit(random.nextInt(6)).toList(),
        (member, output) -> {
          member.writeTo(output.writeVarLong(1));
          createPosition(shard).writeTo(output);
          createPosition(shard).writeTo(output);
        });
  }

  private Position createPosition(ShardConfiguration shard) {
    long sealedBits =
        shard.isSealed() && random.nextBoolean() ? (1L << 62) + (random.nextLong(4) << 50) : 0;
    return new Position(
        random.nextBoolean() ? shard.epoch() : shard.recoveries().getLatestPoint().epoch(),
        sealedBits + random.nextInt(8));
  }

  private ShardConfiguration pickShard() {
    return getView().getShard(random.nextInt(SHARD_COUNT));
  }

  private Member pickMember() {
    int serverId = random.nextInt(SERVER_COUNT);
    ServerInfo server = getView().findServer(serverId);
    return new Member(serverId, server == null ? drawError() : server.incarnation() - drawError());
  }

  private int drawError() {
    return random.nextInt(20) == 0 ? 1 : 0;
  }
}
