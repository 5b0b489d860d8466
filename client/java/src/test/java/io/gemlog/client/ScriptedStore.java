package io.gemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LogChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The logs and receipts of a scripted cluster. All servers share it, so a write commits at once.
 */
final class ScriptedStore {
  private static final int MAX_PAGE_ENTRIES = 100;
  private static final int MAX_PAGE_NAMES = 10;

  private record SessionKey(long clientId, int shard) {}

  private final int shardCount;
  private final TreeMap<LogName, LogState> states = new TreeMap<>();
  private final Map<LogName, List<Entry>> entries = new HashMap<>();
  private final Map<SessionKey, TreeMap<Long, WriteResult>> sessions = new HashMap<>();

  ScriptedStore(int shardCount) {
    this.shardCount = shardCount;
  }

  LogState getState(LogName name) {
    return states.getOrDefault(name, LogState.NEVER_WRITTEN);
  }

  /** Returns every entry that was ever appended, as text. */
  List<String> getTexts(String log) {
    return entries.getOrDefault(LogName.of(log), List.of()).stream()
        .map(entry -> new String(entry.data(), UTF_8))
        .toList();
  }

  ClientMessage executeWrite(long clientId, Write write) {
    long id = write.requestId();
    var receipts =
        sessions.computeIfAbsent(
            new SessionKey(clientId, write.name().getRangeIndex(shardCount)), _ -> new TreeMap<>());
    long lastId = receipts.isEmpty() ? 0 : receipts.lastKey();
    if (id <= lastId) {
      WriteResult receipt = receipts.get(id);
      return receipt != null ? receipt : new Refusal(id, RefusalCode.SUPERSEDED, 0, "superseded");
    }
    if (write.previousId() > lastId) {
      return new Refusal(id, RefusalCode.OUT_OF_ORDER, 0, "out of order");
    }
    WriteResult predecessor = receipts.get(write.predecessorId());
    boolean applied =
        write.condition().isSatisfiedBy(getState(write.name()))
            && (write.predecessorId() == 0 || (predecessor != null && predecessor.applied()));
    if (applied) {
      applyOperation(write.name(), write.operation());
    }
    WriteResult result =
        new WriteResult(id, applied, getState(write.name()).lastEntryNumber(), 3, HistoryMark.NONE);
    receipts.headMap(write.oldestRetainedId()).clear();
    receipts.put(id, result);
    return result;
  }

  void applyOperation(LogName name, WriteOperation operation) {
    LogState state = getState(name);
    if (operation.toChange(name, state, 0) instanceof LogChange change) {
      states.put(name, change.applyTo(state));
      if (change instanceof LogChange.Append append) {
        entries.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(append.toEntries());
      }
    }
  }

  ReadResult executeRead(Read read) {
    LogState state = getState(read.name());
    EntryRange range =
        read.range().selectEntries(EntryRange.ofRetained(state), state.lastEntryNumber());
    return new ReadResult(
        read.requestId(),
        read.includeProperties() ? state : state.withoutProperties(),
        readEntries(read.name(), range.firstEntryNumber(), read.maxEntries(), read.maxBytes()),
        HistoryMark.NONE,
        range);
  }

  List<Entry> readEntries(LogName name, long from, int maxEntries, long maxBytes) {
    List<Entry> page = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (long number = from;
        number <= getState(name).lastEntryNumber()
            && page.size() < Math.min(maxEntries, MAX_PAGE_ENTRIES)
            && remainingBytes > 0;
        number++) {
      page.add(entries.get(name).get((int) number - 1));
      remainingBytes -= page.getLast().getCostBytes();
    }
    return page;
  }

  ListResult executeList(ListLogs list) {
    byte[] after = requireNonNull(list.sortedAfter()).getBytes(UTF_8);
    List<LogName> names =
        states.keySet().stream()
            .filter(
                name -> name.getRangeIndex(shardCount) == list.shard() && getState(name).exists())
            .filter(name -> name.toString().startsWith(list.prefix()))
            .filter(name -> Arrays.compareUnsigned(name.getBytes(), after) > 0)
            .sorted(Comparator.comparing(LogName::getBytes, Arrays::compareUnsigned))
            .limit(MAX_PAGE_NAMES)
            .toList();
    return new ListResult(
        list.requestId(),
        names,
        names.size() < MAX_PAGE_NAMES,
        /* sorted= */ true,
        /* sealed= */ false);
  }
}
