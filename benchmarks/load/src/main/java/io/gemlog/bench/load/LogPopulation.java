package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.bench.workload.ZipfSampler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one pacer: which exist, which are active and subscribed to, and which gets the next
 * operation. The pacer's thread owns it while load runs.
 */
final class LogPopulation {
  /** Logs created beyond this number have their answers checked, but are not read back. */
  private static final int MAX_RETAINED_NEW_LOGS = 1 << 20;

  private final LoadContext context;
  private final Workload.Logs shape;
  private final Partition partition;
  private final RandomGenerator random;
  private final ZipfSampler ranks;
  private final long[] initialLastNumbers;

  /** Created on first use, since a run touches few of its millions of logs. */
  private final @Nullable DrivenLog[] existingLogs;

  private final List<DrivenLog> newLogs = new ArrayList<>();
  private final DrivenLog[] activeLogsByRank;
  private final int firstActiveIndex;
  private final double activeShare;
  private final double uniformShare;
  private final double creatingShare;
  private int newLogCount;

  LogPopulation(LoadContext context, Partition partition, RandomGenerator random) {
    this.context = context;
    this.partition = partition;
    this.random = random;
    shape = context.workload().logs();
    ranks = new ZipfSampler(shape.activeCount(), shape.zipfExponent(), partition);
    int logCount = partition.countMembers(shape.count());
    initialLastNumbers = new long[logCount];
    existingLogs = new DrivenLog[logCount];
    activeLogsByRank = new DrivenLog[partition.countMembers(shape.activeCount())];
    firstActiveIndex = random.nextInt(Math.max(1, logCount));
    double existingShare = 1 - context.workload().appends().creatingShare();
    activeShare = existingShare * shape.activeShare() * ranks.getShare();
    uniformShare = existingShare * (1 - shape.activeShare()) * logCount / shape.count();
    creatingShare = (1 - existingShare) / partition.count();
  }

  /** Returns this population's share of the workload's traffic. */
  double getShare() {
    return activeShare + uniformShare + creatingShare;
  }

  /** Returns how many active logs are replaced per second. */
  double getChurnRate() {
    return activeLogsByRank.length * shape.churnPerSecond();
  }

  /** Opens and fills the existing logs, and subscribes to the active ones. */
  void prepareLogs(LogPreparer preparer) throws InterruptedException {
    int logCount = initialLastNumbers.length;
    for (int index = 0; index < logCount; index++) {
      int logIndex = index;
      boolean active = Math.floorMod(index - firstActiveIndex, logCount) < activeLogsByRank.length;
      preparer.prepareLog(
          shape.names().getName(partition.getMember(index)),
          Math.max(shape.initialEntries(), active ? shape.initialActiveEntries() : 0),
          lastNumber -> initialLastNumbers[logIndex] = lastNumber);
    }
    preparer.waitUntilPrepared();
    for (int rank = 0; rank < activeLogsByRank.length; rank++) {
      activateLog(rank, getExistingLog((firstActiveIndex + rank) % logCount));
    }
  }

  DrivenLog selectLog() {
    double point = random.nextDouble(getShare());
    if (point < activeShare) {
      return activeLogsByRank[ranks.sampleIndex(random)];
    }
    return point < activeShare + uniformShare ? selectExistingLog() : createLog();
  }

  /** Replaces a random active log by a new or an idle one. */
  void replaceActiveLog() {
    DrivenLog successor =
        random.nextDouble() < shape.newShareOfChurn() ? createLog() : selectExistingLog();
    if (!successor.active) {
      int rank = random.nextInt(activeLogsByRank.length);
      deactivateLog(activeLogsByRank[rank]);
      activateLog(rank, successor);
    }
  }

  Stream<DrivenLog> streamUsedLogs() {
    return Stream.concat(Arrays.stream(existingLogs).filter(Objects::nonNull), newLogs.stream());
  }

  Stream<LiveSubscriber> streamSubscribers() {
    return Arrays.stream(activeLogsByRank).flatMap(log -> log.subscribers.stream());
  }

  private void activateLog(int rank, DrivenLog log) {
    Workload.Reads reads = context.workload().reads();
    // Rounds at random, so that the mean count may be fractional.
    LiveSubscriber[] subscribers =
        new LiveSubscriber[(int) (reads.subscribersPerLog() + random.nextDouble())];
    int firstClientIndex = random.nextInt(context.getClientCount());
    long fromEntryNumber = log.checked.getKnownLast() + 1;
    for (int index = 0; index < subscribers.length; index++) {
      boolean stalled = random.nextDouble() < reads.stalledShare();
      int clientIndex = (firstClientIndex + index) % context.getClientCount();
      subscribers[index] =
          new LiveSubscriber(
              context.metrics(), log.checked, fromEntryNumber, stalled, _ -> Latency.DELIVERY);
      context
          .getFullDriver()
          .subscribe(clientIndex, log.checked.getName(), fromEntryNumber)
          .subscribe(subscribers[index]);
    }
    log.subscribers = List.of(subscribers);
    log.active = true;
    activeLogsByRank[rank] = log;
  }

  private static void deactivateLog(DrivenLog log) {
    log.subscribers.forEach(LiveSubscriber::cancel);
    log.subscribers = List.of();
    log.active = false;
  }

  private DrivenLog selectExistingLog() {
    return getExistingLog(random.nextInt(existingLogs.length));
  }

  private DrivenLog getExistingLog(int index) {
    DrivenLog log = existingLogs[index];
    if (log == null) {
      log = trackLog(partition.getMember(index), initialLastNumbers[index]);
      existingLogs[index] = log;
    }
    return log;
  }

  /** The run id in the high bits keeps the id apart from those of existing logs and other runs. */
  private DrivenLog createLog() {
    long runBits = (long) context.checker().getPayloads().getRunId() << Integer.SIZE;
    DrivenLog log =
        trackLog(runBits | Integer.toUnsignedLong(partition.getMember(newLogCount++)), 0);
    if (newLogs.size() < MAX_RETAINED_NEW_LOGS) {
      newLogs.add(log);
    }
    return log;
  }

  private DrivenLog trackLog(long logId, long lastNumber) {
    return new DrivenLog(
        new CheckedLog(context.checker(), logId, shape.names().getName(logId), lastNumber));
  }
}
