package io.gemlog.storage.run;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest reset of each log of a replica, which decides what a compaction may drop. */
public final class ResetTable {
  private final List<ResetPages> sources = new ArrayList<>();
  private @Nullable LogName cachedName;
  private @Nullable LogReset cachedReset;

  /** Combines the tables of {@code runs}. An unreadable one only keeps obsolete changes stored. */
  public static ResetTable load(List<Run> runs, long replicaId) {
    ResetTable table = new ResetTable();
    for (Run run : runs) {
      Run.Section section = run.footer().findSection(replicaId);
      if (section != null && section.resets().length() > 0) {
        table.sources.add(new ResetPages(run, section.resets()));
      }
    }
    return table;
  }

  public boolean isEmpty() {
    return sources.isEmpty();
  }

  public boolean hasReset(LogName name) {
    return findReset(name) != null;
  }

  public Iterable<LogName> getSortedNames() {
    return NameIterator::new;
  }

  /** Returns the runs whose resets are missing from this table. A rewrite restores them. */
  public List<Run> getUnreadableRuns() {
    return sources.stream().filter(ResetPages::isUnreadable).map(source -> source.run).toList();
  }

  public boolean isObsolete(StoreKey key, boolean hasEntries) {
    LogReset reset = findReset(key.name());
    return reset != null
        && key.sequence() < reset.sequence()
        && (!hasEntries || key.lastEntryNumber() < reset.firstEntryNumber());
  }

  /** Returns whether the entries of the change at {@code key}, if it has any, are all trimmed. */
  public boolean isTrimmed(StoreKey key) {
    LogReset reset = findReset(key.name());
    return reset != null && key.lastEntryNumber() < reset.firstEntryNumber();
  }

  /** Returns whether the log exists, and its retained entries directly follow {@code key}. */
  public boolean precedesRetainedEntries(StoreKey key) {
    LogReset reset = findReset(key.name());
    return reset != null
        && reset.keepsLog()
        && key.lastEntryNumber() + 1 == reset.firstEntryNumber();
  }

  /** Returns how many of the first entries of {@code change} a later reset has removed. */
  public int countTrimmedEntries(EncodedChange change) {
    LogReset reset = findReset(change.key().name());
    if (reset == null) {
      return 0;
    }
    long firstEntryNumber = change.key().lastEntryNumber() - change.entryCount() + 1;
    return Math.clamp(reset.firstEntryNumber() - firstEntryNumber, 0, change.entryCount());
  }

  /** Returns {@code change}, or a copy without the trimmed entries, which may be all. */
  public EncodedChange removeTrimmedEntries(EncodedChange change) {
    int trimmedCount = countTrimmedEntries(change);
    if (trimmedCount == 0 || !(change.decodeChange() instanceof LogChange.Append append)) {
      return change;
    }
    LogChange remainder =
        new LogChange.Append(
            append.name(),
            append.firstEntryNumber() + trimmedCount,
            append.timestampMillis(),
            append.entries().skipEntries(trimmedCount),
            append.propertyUpdates());
    return EncodedChange.of(change.key().sequence(), remainder);
  }

  /** Consecutive calls read each page once if their names ascend. */
  private @Nullable LogReset findReset(LogName name) {
    if (!sources.isEmpty() && !name.equals(cachedName)) {
      cachedName = name;
      cachedReset = null;
      for (ResetPages source : sources) {
        LogReset reset = source.findFirst(other -> other.compareTo(name) < 0);
        if (reset != null && reset.name().equals(name)) {
          cachedReset = reset.mergeWith(cachedReset);
        }
      }
    }
    return cachedReset;
  }

  /** Merges the names of all sources, without duplicates. */
  private final class NameIterator implements Iterator<LogName> {
    private record Head(LogName name, ResetPages source) {}

    private final PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::name));

    NameIterator() {
      sources.forEach(source -> addHead(source, _ -> false));
    }

    @Override
    public boolean hasNext() {
      return !heads.isEmpty();
    }

    @Override
    public LogName next() {
      LogName name = heads.element().name;
      while (hasNext() && heads.element().name.equals(name)) {
        addHead(heads.remove().source, other -> other.compareTo(name) <= 0);
      }
      return name;
    }

    private void addHead(ResetPages source, Predicate<LogName> isBefore) {
      LogReset reset = source.findFirst(isBefore);
      if (reset != null) {
        heads.add(new Head(reset.name(), source));
      }
    }
  }
}
