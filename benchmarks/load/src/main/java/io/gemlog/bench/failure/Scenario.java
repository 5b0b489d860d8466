package io.gemlog.bench.failure;

import io.gemlog.bench.workload.Workload;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The failure benchmarks. Each changes some keys of the {@code fleet} workload. */
@SuppressWarnings("ImmutableEnumChecker") // The scripts are method references.
enum Scenario {
  NO_FAULT(ProcessFaults::injectNoFault, withDuration(60)),
  CRASH(ProcessFaults::crashServer, Map.of()),
  STOP(ProcessFaults::stopServer, Map.of()),
  PAUSE(ProcessFaults::pauseServer, Map.of()),
  PAUSE_WITH_LEADER(ProcessFaults::pauseServerAndLeader, Map.of()),
  SECOND_PAUSE(ProcessFaults::pauseTwoMembers, Map.of()),
  MASS_RECONFIGURATION(
      ProcessFaults::crashServer,
      withServers(3, Map.of("cluster.shards", "15000", "generator.clients", "4"))),
  DISK_STALLS(Degradations::stallDisk, withDuration(30)),
  SLOW_DISK(Degradations::slowDisk, withDuration(20)),
  SLOW_NETWORK(Degradations::delayInput, withDuration(20)),
  LOSSY_NETWORK(Degradations::loseInput, withDuration(20)),
  LOW_BANDWIDTH(Degradations::limitBandwidth, withDuration(20)),
  CPU_QUOTA(Degradations::throttleCpu, withDuration(20)),
  CPU_STARVATION(Degradations::starveCpu, withDuration(20)),
  SHORT_STALLS(Degradations::stallDiskBriefly, withDuration(300)),
  SHORT_PAUSES(Degradations::pauseServerBriefly, withDuration(300)),
  ROTATING_PAUSES(Degradations::pauseEachServerBriefly, withDuration(300)),
  SHARED_STALLS(Degradations::stallAllDisks, withDuration(300)),
  PACKET_LOSS(Degradations::dropDatagrams, withDuration(300)),
  // Without a limit on outstanding operations, so that the excess reaches the clients.
  OVERLOAD(
      Degradations::overloadCluster,
      Map.of("durationSeconds", "300", "generator.maxOutstanding", "10000000")),
  OVERLOAD_RECOVERY(
      Degradations::overloadAndRecover,
      Map.of("durationSeconds", "60", "generator.maxOutstanding", "10000000")),
  HOT_LOG(NoisyNeighbors::floodLog, withDuration(20)),
  STALLED_SUBSCRIBERS(NoisyNeighbors::stallSubscribers, withDuration(20)),
  REJOIN(Repairs::rejoinServer, withServers(3, withDuration(130))),
  SERVER_LOSS(Repairs::loseServer, withServers(4, Map.of())),
  DRAIN(Repairs::drainServer, Map.of()),
  ROLLING_RESTART(ProcessFaults::restartEachServer, Map.of()),
  ADD_SERVERS(Repairs::addServers, Map.of()),
  SPLIT(Growth::splitEachShard, Map.of()),
  GROWTH(Growth::growCluster, withServers(3, Map.of("cluster.maxServers", "400"))),
  LARGE_RESTART(ProcessFaults::crashMachine, withServers(3, Map.of("logs.count", "2000000"))),
  CLUSTER_CRASH(ProcessFaults::crashCluster, withServers(3, Map.of("logs.count", "2000000")));

  /** Injects the faults of one run. It must call {@link FailureRun#beginFault}. */
  interface Script {
    void injectFaults(FailureRun run) throws IOException, InterruptedException;
  }

  private static final String DEFAULT_FAULT_SECONDS = "3";

  private final Script script;
  private final Map<String, String> workloadValues;

  Scenario(Script script, Map<String, String> workloadValues) {
    this.script = script;
    this.workloadValues = workloadValues;
  }

  static Scenario parse(String name) {
    return Arrays.stream(values())
        .filter(scenario -> scenario.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "scenario=" + name + " is not one of " + Arrays.toString(values())));
  }

  Script getScript() {
    return script;
  }

  /** The duration of the result is that of the fault. */
  Workload loadWorkload(String nameOrPath, Map<String, String> overrides) throws IOException {
    Map<String, String> values = new HashMap<>(workloadValues);
    values.putIfAbsent("durationSeconds", DEFAULT_FAULT_SECONDS);
    // On one core, the compiler threads of a young JVM delay the event loop by tens of
    // milliseconds.
    values.put("cluster.coresPerServer", "0");
    values.putAll(overrides);
    return Workload.load(nameOrPath, values);
  }

  private static Map<String, String> withDuration(int seconds) {
    return Map.of("durationSeconds", Integer.toString(seconds));
  }

  /** Keeps the density of {@code fleet} on fewer servers, apart from {@code otherValues}. */
  private static Map<String, String> withServers(int serverCount, Map<String, String> otherValues) {
    Map<String, String> values = new HashMap<>();
    values.put("cluster.servers", Integer.toString(serverCount));
    values.put("rate", Integer.toString(375 * serverCount));
    values.put("logs.count", Integer.toString(5000 * serverCount));
    values.put("logs.activeCount", Integer.toString(125 * serverCount));
    values.putAll(otherValues);
    return values;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
