package io.gemlog.controller;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewPublisherTest {
  private static final int SHARD_COUNT = 20_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("controller").startProcess();
  private final ClusterView view = new ClusterView();
  private final Map<Connection, Integer> serverIds = new LinkedHashMap<>();
  private final ViewPublisher publisher =
      new ViewPublisher(process, () -> view, serverIds, new Address("controller", 1), List.of());

  @Test
  void spreadsLargeDeltasOverTimeAndServesEveryFollowerInTurn() {
    changeAllShards();
    List<Follower> followers = Stream.generate(Follower::new).limit(10).toList();
    process.runNow(
        () ->
            followers.forEach(follower -> publisher.handleFetch(new FetchView(0, true), follower)));
    simulation.runFor(Duration.ofMillis(2));
    assertThat(followers).filteredOn(follower -> follower.viewIndex > 0).hasSize(1);

    // Followers at the front fall behind again before those at the back have had their turn.
    for (int round = 0; round < 20; round++) {
      changeAllShards();
      process.runNow(publisher::requestPush);
      simulation.runFor(Duration.ofMillis(5));
    }
    assertThat(followers).allMatch(follower -> follower.viewIndex > 0);

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(followers).allMatch(follower -> follower.viewIndex == view.getIndex());
  }

  @Test
  void servesTheServersOfTheChangedShardsFirst() {
    changeAllShards();
    List<Follower> followers = Stream.generate(Follower::new).limit(400).toList();
    for (Follower follower : followers) {
      follower.viewIndex = view.getIndex();
      serverIds.put(follower, serverIds.size() + 1);
      process.runNow(() -> publisher.handleFetch(new FetchView(view.getIndex(), true), follower));
    }
    process.runNow(publisher::requestPush);
    simulation.runFor(Duration.ofMillis(1));

    changeShards(/* shardCount= */ 120, /* serverId= */ 400);
    process.runNow(publisher::requestPush);
    simulation.runFor(Duration.ofMillis(1));

    assertThat(followers.getLast().viewIndex).isEqualTo(view.getIndex());
    assertThat(followers).anyMatch(follower -> follower.viewIndex < view.getIndex());
    simulation.runFor(Duration.ofMillis(100));
    assertThat(followers).allMatch(follower -> follower.viewIndex == view.getIndex());
  }

  private void changeAllShards() {
    changeShards(SHARD_COUNT, /* serverId= */ 1);
  }

  private void changeShards(int shardCount, int serverId) {
    long index = view.getIndex() + 1;
    List<Member> members = List.of(new Member(serverId, 1));
    List<ShardConfiguration> shards =
        IntStream.range(0, shardCount)
            .mapToObj(
                shard ->
                    new ShardConfiguration(
                        shard, index, 1, members, List.of(serverId), RecoveryHistory.EMPTY))
            .toList();
    view.applyDelta(
        new ClusterDelta(
            index - 1, index, ClusterMetadata.NONE, SHARD_COUNT, List.of(), List.of(), shards));
  }

  private static final class Follower implements Connection {
    long viewIndex;

    @Override
    public void send(Message message) {
      ClusterDelta delta = ((ViewUpdate) message).delta();
      assertThat(delta.afterIndex()).isEqualTo(viewIndex);
      viewIndex = delta.index();
    }

    @Override
    public int getVersion() {
      return PROTOCOL_VERSION;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }
}
