package io.gemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The expected contents of a shard: a list of records, of which a prefix is committed. */
public final class ShardModel {
  /** Includes two names with the same hash. */
  public static final List<LogName> NAMES =
      Stream.concat(
              createCollidingNames().stream(),
              IntStream.range(0, 10).mapToObj(index -> LogName.of("doc/" + index)))
          .toList();

  private static final List<String> KEYS = List.of("key0", "key1", "key2", "media-type");

  final List<ShardRecord> records = new ArrayList<>();
  private long epoch = 1;
  private long lastRequestId;

  /** Chooses the second word of a name so that it cancels the difference in the first. */
  static List<LogName> createCollidingNames() {
    byte[] second = "collide-aaaaaaaa".getBytes(UTF_8);
    byte[] first = "collide+aaaaaaaa".getBytes(UTF_8);
    ByteBuffer left = ByteBuffer.wrap(first).order(ByteOrder.LITTLE_ENDIAN);
    ByteBuffer right = ByteBuffer.wrap(second).order(ByteOrder.LITTLE_ENDIAN);
    long seed = first.length * 0x9e3779b97f4a7c15L;
    right.putLong(
        8, left.getLong(8) ^ mixBits(seed ^ left.getLong(0)) ^ mixBits(seed ^ right.getLong(0)));
    assertThat(LogName.wrap(first).getHash()).isEqualTo(LogName.wrap(second).getHash());
    return List.of(LogName.wrap(first), LogName.wrap(second));
  }

  ShardRecord addRandomRecord(RandomGenerator random) {
    LogName name = NAMES.get(random.nextInt(1 + random.nextInt(NAMES.size())));
    LogState state = getState(name, records.size());
    long next = state.lastEntryNumber() + 1;
    Change change =
        switch (random.nextInt(30)) {
          case 0 -> Change.NONE;
          case 1 ->
              new LogChange.Reset(name, new LogState(false, next, next - 1, LogProperties.EMPTY));
          case 2 -> {
            long first = random.nextLong(state.firstEntryNumber(), next + 1);
            yield new LogChange.Reset(
                name, new LogState(true, first, next - 1, state.properties()));
          }
          case 3 ->
              new LogChange.Trim(
                  name, random.nextLong(state.firstEntryNumber(), next + 1), next - 1);
          default -> createAppend(name, next, random);
        };
    lastRequestId++;
    Receipt receipt = new Receipt(1, lastRequestId, Math.max(0, lastRequestId - 3), 0, true, next);
    records.add(new ShardRecord(epoch, records.size() + 1, receipt, change));
    return records.getLast();
  }

  void truncateAfter(long sequence) {
    records.subList((int) sequence, records.size()).clear();
    epoch++;
  }

  LogState getState(LogName name, long sequence) {
    LogState state = LogState.NEVER_WRITTEN;
    for (StoredChange stored : getChanges(name, sequence)) {
      state = stored.change().applyTo(state);
    }
    return state;
  }

  /** Returns the entries by number, minus one. */
  List<Entry> getEntries(LogName name, long sequence) {
    List<Entry> entries = new ArrayList<>();
    for (StoredChange stored : getChanges(name, sequence)) {
      if (stored.change() instanceof LogChange.Append append) {
        entries.addAll(append.toEntries());
      }
    }
    return entries;
  }

  /** Returns the changes of {@code range} in key order. */
  List<StoredChange> getChanges(ChangeRange range) {
    return NAMES.stream()
        .sorted()
        .flatMap(name -> getChanges(name, range.throughSequence()).stream())
        .filter(stored -> stored.sequence() > range.afterSequence())
        .filter(
            stored -> range.afterKey() == null || stored.getKey().compareTo(range.afterKey()) > 0)
        .filter(
            stored ->
                range.throughKey() == null || stored.getKey().compareTo(range.throughKey()) <= 0)
        .toList();
  }

  /** Returns whether a reset through {@code sequence} has made {@code stored} obsolete. */
  boolean isObsolete(StoredChange stored, long sequence) {
    for (StoredChange later : getChanges(stored.change().name(), sequence)) {
      if (later.sequence() > stored.sequence()
          && later.change() instanceof LogChange.Reset
          && !(stored.change() instanceof LogChange.Append append
              && append.entries().count() > 0
              && append.getLastEntryNumber()
                  >= getState(append.name(), sequence).firstEntryNumber())) {
        return true;
      }
    }
    return false;
  }

  ShardSnapshot takeSnapshot(long sequence) {
    ClientSessions sessions = new ClientSessions();
    records.subList(0, (int) sequence).forEach(sessions::applyRecord);
    Position position =
        sequence == 0 ? Position.ZERO : records.get((int) sequence - 1).getPosition();
    return new ShardSnapshot(position, sessions.encode());
  }

  private List<StoredChange> getChanges(LogName name, long sequence) {
    List<StoredChange> changes = new ArrayList<>();
    for (ShardRecord record : records.subList(0, (int) sequence)) {
      if (record.change() instanceof LogChange change && change.name().equals(name)) {
        changes.add(new StoredChange(record.sequence(), change));
      }
    }
    return changes;
  }

  private static LogChange createAppend(LogName name, long firstNumber, RandomGenerator random) {
    List<byte[]> payloads = new ArrayList<>();
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      payloads.add(new byte[random.nextInt(random.nextInt(100) == 0 ? 30_000 : 200)]);
      random.nextBytes(payloads.getLast());
    }
    Map<String, String> updates =
        random.nextInt(3) == 0
            ? Map.of(KEYS.get(random.nextInt(KEYS.size())), "v".repeat(random.nextInt(4) * 90))
            : Map.of();
    return new LogChange.Append(
        name, firstNumber, random.nextLong(), EntryBatch.of(payloads), LogProperties.of(updates));
  }

  private static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
