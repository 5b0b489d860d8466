package io.gemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three simulated {@link ScriptedServer}s. One is the primary of all shards; at first server 0. */
final class ScriptedCluster {
  static final int SHARD_COUNT = 48;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulation simulation;
  final ScriptedStore store = new ScriptedStore(SHARD_COUNT);
  final List<ScriptedServer> servers = new ArrayList<>();
  final List<SimulatedMachine> machines = new ArrayList<>();
  final SimulatedMachine clientMachine;

  private final List<Address> addresses = new ArrayList<>();
  private long viewIndex;

  ScriptedCluster(long seed) {
    simulation = new Simulation(seed);
    clientMachine = simulation.addMachine("client");
    clientMachine.startProcess();
    for (int id = 0; id < 3; id++) {
      ScriptedServer server = new ScriptedServer(id, store);
      Address address = new Address("server" + id, 7400);
      SimulatedMachine machine = simulation.addMachine(address.host());
      SimulatedProcess process = machine.startProcess();
      process.runNow(() -> server.listen(process.getNetwork(), address));
      servers.add(server);
      machines.add(machine);
      addresses.add(address);
    }
    changePrimary(0);
  }

  /** Returns a complete view in which every address is a member of every shard. */
  static ClusterDelta createView(long index, List<Address> addresses, int primaryId) {
    List<ServerInfo> infos = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (int id = 0; id < addresses.size(); id++) {
      infos.add(new ServerInfo(id, new ServerLocation(addresses.get(id), "", ""), 1, 1, true, 0));
      members.add(new Member((primaryId + id) % addresses.size(), 1));
    }
    List<ShardConfiguration> shards =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                shard ->
                    new ShardConfiguration(
                        shard, index, index, members, List.of(), RecoveryHistory.EMPTY))
            .toList();
    return new ClusterDelta(0, index, ClusterMetadata.NONE, SHARD_COUNT, List.of(), infos, shards);
  }

  void changePrimary(int primaryId) {
    changePrimary(primaryId, List.of(0, 1, 2));
  }

  /** Starts a new epoch, of which only {@code informedIds} learn. */
  void changePrimary(int primaryId, List<Integer> informedIds) {
    ClusterDelta delta = createView(++viewIndex, addresses, primaryId);
    for (int id : informedIds) {
      machines.get(id).getProcess().execute(() -> servers.get(id).applyDelta(delta));
    }
  }

  GemlogClient createClient() {
    return createClient(_ -> {});
  }

  GemlogClient createClient(Consumer<ClientBuilder> configurer) {
    ClientBuilder builder = GemlogClient.builder(addresses);
    configurer.accept(builder);
    return builder.build(clientMachine.getProcess(), clientMachine.getProcess().getNetwork());
  }

  /** Returns a client that has the view, and a connection to server 0. */
  GemlogClient createConnectedClient() {
    GemlogClient client = createClient();
    awaitResult(client.getState("any"));
    runForMillis(10);
    return client;
  }

  /** Appends as another client would. */
  void appendEntries(String log, List<String> texts) {
    EntryBatch batch = EntryBatch.of(texts.stream().map(ScriptedCluster::encodeText).toList());
    store.applyOperation(LogName.of(log), new WriteOperation.Append(batch, LogProperties.EMPTY));
    for (int id = 0; id < servers.size(); id++) {
      machines.get(id).getProcess().execute(servers.get(id)::deliverEntries);
    }
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future, TIMEOUT);
  }

  <E extends Throwable> E awaitFailure(CompletableFuture<?> future, Class<E> type) {
    simulation.runUntil(future::isDone, TIMEOUT);
    assertThat(future.exceptionNow()).isInstanceOf(type);
    return type.cast(future.exceptionNow());
  }

  void runForMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }

  static List<String> createTexts(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> "entry " + number).toList();
  }
}
