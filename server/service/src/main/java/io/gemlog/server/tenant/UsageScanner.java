package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.replication.Primary;
import io.gemlog.server.tenant.StepQueue.Completion;
import io.gemlog.server.tenant.StepQueue.Outcome;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.SizeMeasurement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sizes that a primary cannot derive from its own writes into a {@link UsageTable}. A
 * <i>pass</i> measures the logs of the quotas that are new to it, and a <i>refresh</i> those that a
 * trim has left with an estimate. Writes continue meanwhile: a result corrects its row by its
 * difference to the value that the row had at the measured sequence. Owned by the loop.
 */
final class UsageScanner implements StepQueue.Task {
  private static final int PAGE_NAMES = 256;

  /** A pass for more quotas than this lists all logs once instead. */
  private static final int MAX_LISTED_PREFIXES = 64;

  /** Beyond this many, a trimmed log keeps its estimate until its next trim. */
  private static final int MAX_TRIMMED_LOGS = 4096;

  private record Batch(
      SizeMeasurement measurement,
      boolean isRefresh,
      Map<Long, Long> initialBytesByRow,
      Set<LogName> deletedLogs) {}

  private final TenantShard shard;
  private final ShardStorage storage;
  private final ClusterView view;
  private final UsageTable table;
  private final Runnable changeListener;
  private final Deque<String> unlistedPrefixes = new ArrayDeque<>();
  private final SequencedSet<LogName> trimmedLogs = new LinkedHashSet<>();
  private String afterName = "";

  /** The pass lists after the commit of this sequence. Writes have added the later logs. */
  private long passSequence;

  // Every quota with an id up to these is measured, or covered by the pass.
  private long measuredIndex;
  private long passIndex;

  private @Nullable Batch batch;
  private boolean closed;

  UsageScanner(TenantShard shard, ClusterView view, UsageTable table, Runnable changeListener) {
    this.shard = shard;
    this.storage = shard.getPrimary().getStorage();
    this.view = view;
    this.table = table;
    this.changeListener = changeListener;
  }

  long getMeasuredIndex() {
    return measuredIndex;
  }

  void recordTrim(LogName name) {
    if (trimmedLogs.size() < MAX_TRIMMED_LOGS) {
      trimmedLogs.add(name);
    }
  }

  void recordDelete(LogName name) {
    if (batch != null) {
      batch.deletedLogs().add(name);
    }
  }

  void close() {
    closed = true;
  }

  @Override
  public void runStep(Completion completion) {
    if (closed || shard.getPrimary().getState() != Primary.State.SERVING) {
      completion.finishStep(Outcome.IDLE);
      return;
    }
    if (unlistedPrefixes.isEmpty() && (batch == null || batch.isRefresh())) {
      advancePass();
    }
    if (batch != null) {
      measureBatch(batch, completion);
    } else if (!unlistedPrefixes.isEmpty()) {
      listPage(completion);
    } else if (!trimmedLogs.isEmpty()) {
      List<LogName> names = new ArrayList<>();
      while (names.size() < PAGE_NAMES && !trimmedLogs.isEmpty()) {
        names.add(trimmedLogs.removeFirst());
      }
      startBatch(names, /* isRefresh= */ true);
      completion.finishStep(Outcome.CONTINUE);
    } else {
      completion.finishStep(Outcome.IDLE);
    }
  }

  /** Ends the pass, and starts one for any later quota. That interrupts a refresh. */
  private void advancePass() {
    if (passIndex > measuredIndex) {
      measuredIndex = passIndex;
      changeListener.run();
    }
    List<String> prefixes =
        view.getTenantRules()
            .streamRules(PrefixQuota.class, measuredIndex)
            .filter(quota -> quota.id() > measuredIndex)
            .map(PrefixQuota::prefix)
            .limit(MAX_LISTED_PREFIXES + 1)
            .toList();
    passIndex = view.getTenantRules().getIndex();
    if (prefixes.isEmpty()) {
      measuredIndex = passIndex;
    } else {
      unlistedPrefixes.addAll(prefixes.size() > MAX_LISTED_PREFIXES ? List.of("") : prefixes);
      passSequence = storage.getLastSequence();
      if (batch != null) {
        batch.measurement().getLogs().forEach(log -> recordTrim(log.name()));
        batch = null;
      }
    }
  }

  private void listPage(Completion completion) {
    if (storage.getCommitSequence() < passSequence) {
      completion.finishStep(Outcome.RETRY_SOON);
      return;
    }
    shard.listLogs(
        new NameRange(unlistedPrefixes.getFirst(), afterName, PAGE_NAMES),
        createCallback(completion, Outcome.CONTINUE, this::addPage));
  }

  private void addPage(NameRange.Page page) {
    List<LogName> names = new ArrayList<>();
    for (LogName name : page.names()) {
      if (!view.getTenantRules().findPrefixRules(name).isEmpty()) {
        names.add(name);
        names.addAll(shard.listSlots(name));
      }
    }
    startBatch(names, /* isRefresh= */ false);
    afterName = page.last() ? "" : page.names().getLast().toString();
    if (page.last()) {
      unlistedPrefixes.removeFirst();
    }
  }

  private void startBatch(List<LogName> names, boolean isRefresh) {
    List<SizeMeasurement.Log> logs = new ArrayList<>();
    Map<Long, Long> initialBytesByRow = new HashMap<>();
    for (LogName name : names) {
      LogState state = shard.getPendingState(name);
      if (state.exists()) {
        logs.add(new SizeMeasurement.Log(name, state.firstEntryNumber()));
        for (long quotaId : listQuotaIds(name)) {
          long rowKey = table.computeRowKey(name, quotaId);
          initialBytesByRow.put(rowKey, table.getBytes(rowKey));
        }
      }
    }
    SizeMeasurement measurement = new SizeMeasurement(logs, storage.getLastSequence());
    batch =
        logs.isEmpty()
            ? null
            : new Batch(measurement, isRefresh, initialBytesByRow, new HashSet<>());
  }

  private void measureBatch(Batch current, Completion completion) {
    if (storage.getCommitSequence() < current.measurement().getThroughSequence()) {
      completion.finishStep(Outcome.RETRY_SOON);
      return;
    }
    storage.advanceMeasurement(
        current.measurement(),
        createCallback(
            completion,
            current.isRefresh() ? Outcome.CONTINUE_SLOWLY : Outcome.CONTINUE,
            measurement -> {
              if (measurement.isComplete()) {
                applyBatch(current);
              }
            }));
  }

  /** The table has followed a log that was deleted meanwhile, and any successor, exactly. */
  private void applyBatch(Batch finished) {
    List<SizeMeasurement.Log> logs = finished.measurement().getLogs();
    for (int index = 0; index < logs.size(); index++) {
      LogName name = logs.get(index).name();
      for (long quotaId : listQuotaIds(name)) {
        long rowKey = table.computeRowKey(name, quotaId);
        Long initialBytes = finished.initialBytesByRow().get(rowKey);
        if (initialBytes != null && !finished.deletedLogs().contains(name)) {
          long errorBytes = finished.measurement().getBytes(index) - initialBytes;
          table.addBytes(name, quotaId, rowKey, errorBytes);
        }
      }
    }
    batch = null;
    if (finished.isRefresh()) {
      changeListener.run();
    }
  }

  private List<Long> listQuotaIds(LogName name) {
    List<Long> quotaIds = new ArrayList<>(1);
    for (TenantRule rule : view.getTenantRules().findPrefixRules(name)) {
      if (rule instanceof PrefixQuota quota) {
        quotaIds.add(quota.id());
      }
    }
    return quotaIds;
  }

  private <T> ShardStorage.Callback<T> createCallback(
      Completion completion, Outcome outcome, Consumer<T> resultHandler) {
    return new ShardStorage.Callback<>() {
      @Override
      public void onResult(T result) {
        if (!closed) {
          resultHandler.accept(result);
        }
        completion.finishStep(outcome);
      }

      @Override
      public void onUnavailable(String reason) {
        completion.finishStep(Outcome.RETRY_LATER);
      }
    };
  }
}
