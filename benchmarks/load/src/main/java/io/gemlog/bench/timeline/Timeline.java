package io.gemlog.bench.timeline;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The traces of the healthy servers during a fault, and the figures that follow from them. */
public final class Timeline {
  private record Step(String name, EventType type, long versionOffset) {}

  /** The steps of a shard whose backup has failed. An offset counts from the last version. */
  private static final List<Step> REMOVAL_STEPS =
      List.of(
          new Step("Proposed", EventType.PROPOSED, 0),
          new Step("Received", EventType.RECEIVED, 1),
          new Step("Installed", EventType.INSTALLED, 1),
          new Step("Acknowledged", EventType.ACKNOWLEDGED, 0));

  /** The further steps of a shard whose primary has failed. */
  private static final List<Step> TAKEOVER_STEPS =
      List.of(
          new Step("WriteReceived", EventType.WRITE_RECEIVED, 0),
          new Step("WriteAnswered", EventType.WRITE_ANSWERED, 0));

  record Observation(int observerId, TraceEvent event) {}

  private final List<Observation> observations;
  private final long startNanos;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  Timeline(List<Observation> observations, long startNanos) {
    this.observations =
        observations.stream()
            .sorted(Comparator.comparingLong(each -> each.event().nanos()))
            .toList();
    this.startNanos = startNanos;
  }

  /** Reads the events from {@code startNanos} to {@code endNanos}, which must have passed. */
  public static Timeline readTraces(
      Map<Integer, Path> dataDirectoriesByServerId, long startNanos, long endNanos)
      throws IOException, InterruptedException {
    Thread.sleep(TraceFile.WRITE_INTERVAL.multipliedBy(2));
    List<Observation> observations = new ArrayList<>();
    for (Map.Entry<Integer, Path> server : dataDirectoriesByServerId.entrySet()) {
      for (TraceEvent event : TraceFile.readEvents(server.getValue())) {
        if (event.nanos() >= startNanos && event.nanos() < endNanos) {
          observations.add(new Observation(server.getKey(), event));
        }
      }
    }
    return new Timeline(observations, startNanos);
  }

  /** Returns the figures by name. {@code view} is the last one before the fault. */
  public Map<String, Double> computeFigures(ClusterView view, Set<Integer> faultyServerIds) {
    Predicate<ShardConfiguration> lostPrimary =
        shard -> faultyServerIds.contains(Partitions.getServerId(shard.getPrimary().serverId()));
    Predicate<ShardConfiguration> lostBackup =
        lostPrimary.negate().and(shard -> faultyServerIds.stream().anyMatch(shard::hasCopyOn));
    REMOVAL_STEPS.forEach(step -> putStep("removal", step, view, lostBackup));
    REMOVAL_STEPS.forEach(step -> putStep("takeover", step, view, lostPrimary));
    TAKEOVER_STEPS.forEach(step -> putStep("takeover", step, view, lostPrimary));
    putSuspicionCounts("silence", EventType.SILENCE, faultyServerIds);
    putSuspicionCounts("delay", EventType.ACKNOWLEDGMENT_DELAY, faultyServerIds);
    figures.put(
        "longestLoopStallMillis",
        (double)
            selectEvents(EventType.LOOP_STALL).stream()
                .mapToLong(TraceEvent::value)
                .max()
                .orElse(0));
    return figures;
  }

  private List<TraceEvent> selectEvents(EventType type) {
    return observations.stream().map(Observation::event).filter(e -> e.type() == type).toList();
  }

  /**
   * Adds when the first, the median and the last of the {@code affected} shards completed {@code
   * step}.
   */
  private void putStep(
      String prefix, Step step, ClusterView view, Predicate<ShardConfiguration> affected) {
    Map<Integer, Long> nanosByShard = new HashMap<>();
    Map<Integer, Long> receivedNanosByShard = new HashMap<>();
    for (TraceEvent event : selectEvents(EventType.RECEIVED)) {
      if (event.value() > view.getShard(event.subject()).version()) {
        receivedNanosByShard.putIfAbsent(event.subject(), event.nanos());
      }
    }
    for (TraceEvent event : selectEvents(step.type())) {
      ShardConfiguration shard = view.getShard(event.subject());
      // An event without a version can be the last of an earlier change, such as a drill.
      boolean followsFault =
          event.value() == 0
              ? event.nanos() >= receivedNanosByShard.getOrDefault(event.subject(), Long.MAX_VALUE)
              : event.value() >= shard.version() + step.versionOffset();
      if (affected.test(shard) && followsFault) {
        nanosByShard.putIfAbsent(event.subject(), event.nanos() - startNanos);
      }
    }
    List<Long> sorted = nanosByShard.values().stream().sorted().toList();
    if (!sorted.isEmpty()) {
      figures.put(prefix + step.name() + "FirstMillis", sorted.getFirst() / 1e6);
      figures.put(prefix + step.name() + "MedianMillis", sorted.get(sorted.size() / 2) / 1e6);
      figures.put(prefix + step.name() + "LastMillis", sorted.getLast() / 1e6);
    }
  }

  /** Adds how often two servers at once found a healthy one overdue by each threshold. */
  private void putSuspicionCounts(String prefix, EventType type, Set<Integer> faultyServerIds) {
    for (int thresholdMillis : OverdueTimer.THRESHOLDS_MILLIS) {
      Map<Integer, Suspicion> suspicions = new HashMap<>();
      int count = 0;
      for (Observation observation : observations) {
        TraceEvent event = observation.event();
        if (event.type() == type && !faultyServerIds.contains(event.subject())) {
          Suspicion suspicion = suspicions.computeIfAbsent(event.subject(), _ -> new Suspicion());
          boolean overdue = event.value() >= thresholdMillis;
          count += suspicion.recordReport(observation.observerId(), overdue) ? 1 : 0;
        }
      }
      figures.put(prefix + thresholdMillis + "MillisCount", (double) count);
    }
  }

  /** The servers that find one server overdue. It ends when none does. */
  private static final class Suspicion {
    private final Set<Integer> observerIds = new HashSet<>();
    private boolean confirmed;

    /** Returns whether this report is the one that confirms the suspicion. */
    boolean recordReport(int observerId, boolean overdue) {
      if (overdue) {
        observerIds.add(observerId);
      } else {
        observerIds.remove(observerId);
      }
      boolean wasConfirmed = confirmed;
      confirmed = observerIds.size() >= (confirmed ? 1 : 2);
      return confirmed && !wasConfirmed;
    }
  }
}
