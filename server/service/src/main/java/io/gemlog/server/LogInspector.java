package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.LogInspection;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.InspectionResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.replication.Primary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds why one log is slow. Like a sampling profiler, it looks every millisecond for a second at
 * what the log's shard is waiting for, so requests pay nothing otherwise. Owned by the loop.
 */
final class LogInspector {
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A shorter wait is no finding. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_RUNNING_COUNT = 8;
  private static final int MAX_CAUSE_COUNT = 8;

  private final ShardServices services;
  private final ShardService shard;
  private final Primary primary;
  private final LogName name;
  private final Consumer<Message> responder;
  private final long startNanos;
  private final long startEntryNumber;
  private final long startSequence;
  private final Map<String, Long> nanosByCause = new LinkedHashMap<>();
  private long sampleNanos;
  private long longestPauseNanos;
  private long longestCommitNanos;

  // The commit sequence at the last sample, and since when the next record has been waiting.
  private long commitSequence;
  private long waitStartNanos;

  private LogInspector(
      ShardServices services, ShardService shard, LogName name, Consumer<Message> responder) {
    this.services = services;
    this.shard = shard;
    this.primary = shard.getPrimary();
    this.name = name;
    this.responder = responder;
    this.startNanos = sampleNanos = waitStartNanos = services.loop.getNanoTime();
    this.startEntryNumber = shard.getSealedLogs().getLogState(name).lastEntryNumber();
    this.startSequence = commitSequence = shard.getStorage().getCommitSequence();
  }

  static void start(ShardServices services, LogName name, Consumer<Message> responder) {
    ShardService shard = services.findService(services.view.getShardMap().getShard(name));
    if (shard == null) {
      responder.accept(AdminResult.ofRetry("the server is not the primary"));
    } else if (services.inspectionCount == MAX_RUNNING_COUNT) {
      responder.accept(AdminResult.ofRetry("inspections exceed the limit of " + MAX_RUNNING_COUNT));
    } else if (!shard.getStorage().tryLoadLogState(name)) {
      responder.accept(AdminResult.ofRetry(ClientSession.describeUnreadableState(name)));
    } else {
      services.inspectionCount++;
      services.loop.schedule(
          INTERVAL_NANOS, new LogInspector(services, shard, name, responder)::takeSample);
    }
  }

  private void takeSample() {
    if (primary.getState() == Primary.State.STOPPED) {
      finish(AdminResult.ofRetry("the primary has changed"));
      return;
    }
    long nowNanos = services.loop.getNanoTime();
    long elapsedNanos = nowNanos - sampleNanos;
    sampleNanos = nowNanos;
    longestPauseNanos = Math.max(longestPauseNanos, elapsedNanos);
    addCause(shard.findQueueDelay(), "writes waited in a queue, because ", elapsedNanos);
    addCause(primary.findAppendDelay(), "the shard took no writes, because ", elapsedNanos);
    addCause(findSlowCommit(nowNanos), "a slow commit waited for ", elapsedNanos);
    if (nowNanos - startNanos < DURATION_NANOS) {
      services.loop.schedule(INTERVAL_NANOS, this::takeSample);
    } else if (!shard.getStorage().tryLoadLogState(name)) {
      finish(AdminResult.ofRetry(ClientSession.describeUnreadableState(name)));
    } else {
      finish(new InspectionResult(createInspection()));
    }
  }

  /** Returns who lacks the oldest uncommitted record, if that has waited for long, or null. */
  private @Nullable String findSlowCommit(long nowNanos) {
    long sequence = shard.getStorage().getCommitSequence();
    if (sequence != commitSequence || sequence == shard.getStorage().getLastSequence()) {
      commitSequence = sequence;
      waitStartNanos = nowNanos;
    }
    longestCommitNanos = Math.max(longestCommitNanos, nowNanos - waitStartNanos);
    if (nowNanos - waitStartNanos < MIN_DELAY_NANOS) {
      return null;
    }
    List<Integer> serverIds = primary.listAwaitedServerIds();
    return serverIds.isEmpty()
        ? "the controllers"
        : serverIds.stream().map(this::describeServer).collect(Collectors.joining(" and "));
  }

  private String describeServer(int id) {
    String server = ServerInfo.formatId(Partitions.getServerId(id));
    return id == primary.getConfiguration().getPrimary().serverId()
        ? "the disk of " + server
        : server;
  }

  private void addCause(@Nullable String cause, String introduction, long nanos) {
    if (cause != null
        && (nanosByCause.size() < MAX_CAUSE_COUNT
            || nanosByCause.containsKey(introduction + cause))) {
      nanosByCause.merge(introduction + cause, nanos, Long::sum);
    }
  }

  private LogInspection createInspection() {
    List<String> findings = new ArrayList<>();
    nanosByCause.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(
            cause ->
                findings.add(
                    "for %d ms, %s".formatted(toMillis(cause.getValue()), cause.getKey())));
    if (longestPauseNanos >= MIN_DELAY_NANOS) {
      findings.add(
          "the primary's event loop was busy or paused for up to %d ms at a time"
              .formatted(toMillis(longestPauseNanos)));
    }
    LogState state = shard.getSealedLogs().getLogState(name);
    String refusal = services.tenants.getLimits().findAppendRefusal(name, state);
    if (refusal != null) {
      findings.add(refusal);
    }
    return new LogInspection(
        state.exists(),
        state.firstEntryNumber(),
        state.lastEntryNumber(),
        shard.countSubscriptions(name),
        toRate(state.lastEntryNumber() - startEntryNumber),
        toRate(shard.getStorage().getCommitSequence() - startSequence),
        TimeUnit.NANOSECONDS.toMicros(longestCommitNanos),
        findings);
  }

  private long toRate(long count) {
    return Math.max(0, Math.round(count * 1e9 / (double) (sampleNanos - startNanos)));
  }

  private static long toMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  private void finish(Message reply) {
    services.inspectionCount--;
    responder.accept(reply);
  }
}
