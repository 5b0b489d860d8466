package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControlMessage.FetchRecoveries;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RecoveriesResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.shard.Position;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The recovery archive makes the controllers' snapshot larger than a frame. */
class LargeArchiveTest {
  private static final int SHARD_COUNT = Limits.MAX_SHARD_COUNT;
  private static final int RECOVERY_COUNT = 7;

  private final SimulatedGroup group = new SimulatedGroup(1, 3).bootstrapCluster(SHARD_COUNT);
  private final ScriptedServer server = group.servers.getFirst();

  @Test
  void emptyAndLaggingControllersReceiveTheWholeHistory() {
    group.awaitFullGroup();
    SimulatedMachine first = group.machines.get(group.getLeaderIndex());
    SimulatedMachine lagging = group.machines.get((group.getLeaderIndex() + 1) % 3);
    SimulatedMachine emptied = group.machines.get((group.getLeaderIndex() + 2) % 3);
    lagging.crash();
    for (int count = 0; count < RECOVERY_COUNT; count++) {
      decideAllShards(Proposal.Kind.FENCE);
      decideAllShards(Proposal.Kind.REOPEN);
    }
    assertThat(first.getDisk().getUsedBytes()).isGreaterThan(Limits.MAX_FRAME_BYTES);
    List<Message> results = new ArrayList<>();
    group
        .simulation
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              assertThat(
                      ByteWriter.encode(SessionMessage.PROTOCOL_VERSION, message::writeTo).length)
                  .isLessThan(Limits.MAX_FRAME_BYTES);
              if (message instanceof RecoveriesResult) {
                results.add(message);
              }
            });

    group.startMachinesExcept();
    group.awaitFullGroup();
    emptied.crash();
    emptied.getDisk().wipe();
    group.startMachinesExcept();
    group.awaitFullGroup();
    first.crash();
    group.simulation.runFor(Duration.ofSeconds(5));
    server.sendCommand(new FetchRecoveries(SHARD_COUNT - 1));
    group.simulation.runUntil(() -> !results.isEmpty(), SimulatedGroup.TIMEOUT);

    RecoveriesResult result = (RecoveriesResult) results.getFirst();
    assertThat(result.latest().points()).hasSize(2);
    assertThat(result.whole().points()).hasSize(RECOVERY_COUNT);
  }

  private void decideAllShards(Proposal.Kind kind) {
    long version = server.view.getShard(SHARD_COUNT - 1).version();
    server.sendCommand(
        new Propose(
            server.getMember(),
            IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> createProposal(server.view.getShard(shard), kind))
                .toList()));
    group.simulation.runUntil(
        () -> server.view.getShard(SHARD_COUNT - 1).version() > version, SimulatedGroup.TIMEOUT);
  }

  private Proposal createProposal(ShardConfiguration shard, Proposal.Kind kind) {
    Position tail = new Position(shard.epoch() - 1, (1L << 62) + shard.epoch());
    return kind == Proposal.Kind.FENCE
        ? Proposal.ofFence(shard, kind, "")
        : new Proposal(
            shard.shard(),
            shard.version(),
            List.of(server.getMember()),
            tail,
            kind,
            "",
            List.of(group.servers.getLast().getMember()),
            new RecoveryPoint(shard.epoch() + 1, tail, null, false));
  }
}
