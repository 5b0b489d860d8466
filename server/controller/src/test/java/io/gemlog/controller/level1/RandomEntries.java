package io.gemlog.controller.level1;

import io.gemlog.controller.state.Command;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardVersion;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates level 1 entries for the state of a log, often valid and often nearly so. */
record RandomEntries(ConfigurationLog log, Random random) {
  static final int SHARD_COUNT = 2;
  static final int SERVER_COUNT = 4;

  byte[] createEntry() {
    if (getView().getShardCount() > 0 && random.nextInt(6) == 0) {
      return ByteWriter.encode(this::writeSalvage);
    }
    return log.prepareEntry(
            random.nextLong(),
            Stream.generate(this::createCommand).limit(random.nextInt(3)).toList())
        .bytes();
  }

  private ClusterView getView() {
    return log.getState().getView();
  }

  private Command createCommand() {
    if (getView().getServerCount() < SERVER_COUNT) {
      return new Command.Request(createRegistration());
    }
    int choice = random.nextInt(getView().getShardCount() == 0 ? 20 : 40);
    return switch (choice) {
      case 0 -> new Command.Request(new DeclareLost(pickMember()));
      case 1 ->
          new Command.Request(
              new SetDrainState(
                  random.nextInt(SERVER_COUNT),
                  List.of(DrainState.values()).get(random.nextInt(3))));
      case 2 -> new Command.SetControllers(List.of(new Address("controller", 1)));
      case 3, 4 ->
          new Command.SetTargets(
              IntStream.range(0, SHARD_COUNT)
                  .mapToObj(
                      shard ->
                          new Command.Assignment(
                              shard,
                              random.ints(0, SERVER_COUNT).distinct().limit(3).boxed().toList()))
                  .toList());
      case 5, 6, 7 -> new Command.Request(createRegistration());
      case 20, 21 -> new Command.Request(createFloors(pickShard()));
      default -> new Command.Request(choice < 20 ? createReport() : createProposal(pickShard()));
    };
  }

  private Register createRegistration() {
    Member member = pickMember();
    DiskState disk =
        new DiskState(
            drawError(),
            Math.max(0, member.incarnation() - drawError()),
            100 * member.incarnation() + 50 - 50L * drawError(),
            random.nextBoolean(),
            drawError() == 1);
    return new Register(
        member.serverId(),
        member.incarnation(),
        random.nextLong(),
        new ServerLocation(new Address("server", 1), "", ""),
        disk);
  }

  private Report createReport() {
    Member member = pickMember();
    List<ShardVersion> settled =
        IntStream.range(0, getView().getShardCount())
            .filter(_ -> random.nextBoolean())
            .mapToObj(
                shard ->
                    new ShardVersion(
                        shard, getView().getShard(shard).version() + drawError() - drawError()))
            .toList();
    return new Report(
        member,
        100 * member.incarnation() + random.nextInt(50),
        random.nextBoolean(),
        settled,
        List.of());
  }

  private RaiseFloors createFloors(ShardConfiguration shard) {
    return new RaiseFloors(
        pickMember(),
        1,
        List.of(new Floor(shard.shard(), shard.epoch() - drawError(), createPosition(shard))));
  }

  private Propose createProposal(ShardConfiguration shard) {
    boolean coldRecovery = random.nextBoolean();
    int count = coldRecovery ? 1 + drawError() : random.nextInt(1, 5);
    Stream<Member> drawn = Stream.generate(this::pickMember).limit(count);
    List<Member> members = (drawError() == 1 ? drawn : drawn.distinct()).toList();
    return new Propose(
        random.nextInt(4) == 0 ? pickMember() : members.getFirst(),
        List.of(
            new Proposal(
                shard.shard() + drawError(),
                shard.version() - drawError(),
                members,
                createPosition(shard),
                coldRecovery ? Proposal.Kind.COLD_RECOVERY : Proposal.Kind.MEMBERS,
                random.nextBoolean() ? pickMember() : null,
                "r".repeat(300 * drawError()),
                List.of(),
                null)));
  }

  /** Writes the bytes itself, since only a leader of version 1 logs this request. */
  private void writeSalvage(ByteWriter writer) {
    ShardConfiguration shard = pickShard();
    writer
        .writeLong(0)
        .writeByte(0)
        .writeByte(132)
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
