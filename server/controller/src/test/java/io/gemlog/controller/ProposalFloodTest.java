package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every shard of a large cluster is proposed at once, as after the loss of a zone. */
class ProposalFloodTest {
  private static final int SHARD_COUNT = 16_000;
  private static final int SHARDS_PER_REQUEST = 40;

  @Test
  void decidesEachShardOnceAndInSmallEntries() {
    SimulatedGroup group = new SimulatedGroup(1, 3).bootstrapCluster(SHARD_COUNT);
    group.awaitFullGroup();
    LongSummaryStatistics entryBytes = new LongSummaryStatistics();
    group
        .simulation
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof RaftEnvelope envelope) {
                entryBytes.accept(envelope.payload().length);
              }
            });
    ScriptedServer server = group.servers.getFirst();
    long version = server.view.getShard(0).version();
    List<Propose> requests =
        IntStream.iterate(0, first -> first < SHARD_COUNT, first -> first + SHARDS_PER_REQUEST)
            .mapToObj(first -> createRequest(server, first))
            .toList();

    requests.forEach(server::sendCommand);
    requests.forEach(server::sendCommand);
    group.simulation.runFor(Duration.ofSeconds(1));

    assertThat(IntStream.range(0, SHARD_COUNT))
        .allMatch(shard -> server.view.getShard(shard).version() == version + 1);
    assertThat(entryBytes.getMax()).isLessThan(256 << 10);
  }

  private static Propose createRequest(ScriptedServer server, int firstShard) {
    return new Propose(
        server.getMember(),
        IntStream.range(firstShard, firstShard + SHARDS_PER_REQUEST)
            .mapToObj(server.view::getShard)
            .map(shard -> SimulatedGroup.createProposal(shard, "server-2#1 is silent for 400 ms"))
            .toList());
  }
}
