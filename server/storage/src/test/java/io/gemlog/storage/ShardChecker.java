package io.gemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Drives one shard and its model with the same operations, and compares them. */
final class ShardChecker {
  private record ReadEnd(LogName name, long nextEntryNumber) {}

  private final StorageFixture fixture;
  private final RandomGenerator random;
  private final int number;
  private final ShardModel model = new ShardModel();
  private final Set<ReadEnd> readEnds = new HashSet<>();

  /** The last snapshot sequence of a transfer, through which logs may be ahead of the commit. */
  private long transferSequence;

  /** The records that the model's truncations have removed, which a restart may bring back. */
  private final Set<Position> discardedPositions = new HashSet<>();

  /** The records through here have been committed, and so are never truncated. */
  private long decidedSequence;

  /** What follows the latest page, which a later read continues across flushes and merges. */
  private @Nullable ChangeRange nextPageRange;

  ShardChecker(StorageFixture fixture, int number) {
    this.fixture = fixture;
    this.random = fixture.simulation.getRandom();
    this.number = number;
  }

  ShardStorage getShard() {
    return fixture.storage.openShard(number);
  }

  void runRandomOperation() {
    switch (random.nextInt(24)) {
      case 0 -> truncateSuffix();
      case 1, 2 -> continueTransfer();
      case 3, 4 -> startEntryRead();
      case 5 -> startChangeRead();
      case 6 -> repairDamage();
      case 7, 8, 9, 10, 11 -> commitRecords();
      case 20, 21 -> startPropertyLoad();
      case 22, 23 -> startChangeSearch();
      default -> appendRecords();
    }
  }

  /** Verifies a restart before which {@code durableSequence} had been reported. */
  void verifyRecovery(long durableSequence) {
    ShardStorage shard = getShard();
    assertThat(shard.getLastSequence()).isGreaterThanOrEqualTo(durableSequence);
    assertThat(shard.getDurableSequence()).isEqualTo(shard.getLastSequence());
    for (long next = shard.getCommitSequence() + 1; next <= shard.getLastSequence(); next++) {
      ShardRecord record = shard.getRecord(next);
      if (discardedPositions.contains(record.getPosition())) {
        assertThat(next).isGreaterThan(durableSequence);
        shard.truncateAfter(next - 1);
      } else {
        assertThat(ByteWriter.encode(record::writeTo))
            .isEqualTo(ByteWriter.encode(model.records.get((int) next - 1)::writeTo));
      }
    }
    verifyCommittedState();
  }

  /** Brings the shard up to date and verifies all of its contents. */
  void verifyContents() {
    ShardStorage shard = getShard();
    while (shard.getCommitSequence() < model.records.size()) {
      if (shard.getLastSequence() == shard.getCommitSequence()) {
        shard.appendRecord(model.records.get((int) shard.getLastSequence()));
      }
      shard.commitNextRecord();
    }
    decidedSequence = shard.getCommitSequence();
    verifyCommittedState();
    List<LogName> existing = new ArrayList<>();
    for (LogName name : ShardModel.NAMES.stream().sorted().toList()) {
      LogState state = shard.getLogState(name);
      retryUntilRepaired(
          () -> readEntries(name, state.firstEntryNumber(), state.lastEntryNumber(), 1 << 30));
      retryUntilRepaired(() -> loadProperties(name));
      retryUntilRepaired(() -> searchByTime(name));
      if (state.exists()) {
        existing.add(name);
      }
    }
    retryUntilRepaired(
        () ->
            StorageFixture.<List<LogName>>startQuery(c -> shard.listLogs("", null, 100, c))
                .thenAccept(names -> assertThat(names).isEqualTo(existing)));
  }

  private void verifyCommittedState() {
    ShardStorage shard = getShard();
    long sequence = shard.getCommitSequence();
    assertThat(ByteWriter.encode(shard.takeSnapshot()::writeTo))
        .isEqualTo(ByteWriter.encode(model.takeSnapshot(sequence)::writeTo));
    if (sequence >= transferSequence) {
      for (LogName name : ShardModel.NAMES) {
        LogState expected = model.getState(name, sequence);
        LogState actual = shard.getLogState(name);
        if (PropertySummary.isPartial(actual.properties())) {
          LogProperties summary = PropertySummary.summarizeProperties(expected.properties());
          expected = expected.withProperties(PropertySummary.withPartialFlag(summary, true));
        }
        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  private void appendRecords() {
    ShardStorage shard = getShard();
    for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
      if (shard.getLastSequence() == model.records.size()) {
        model.addRandomRecord(random);
      }
      shard.appendRecord(model.records.get((int) shard.getLastSequence()));
    }
  }

  private void commitRecords() {
    ShardStorage shard = getShard();
    long target = random.nextLong(shard.getCommitSequence(), shard.getLastSequence() + 1);
    while (shard.getCommitSequence() < target) {
      shard.commitNextRecord();
    }
    decidedSequence = Math.max(decidedSequence, target);
  }

  private void truncateSuffix() {
    long sequence = random.nextLong(decidedSequence, model.records.size() + 1);
    getShard().truncateAfter(sequence);
    assertThat(getShard().getDurableSequence()).isLessThanOrEqualTo(sequence);
    model.records.stream().skip(sequence).forEach(r -> discardedPositions.add(r.getPosition()));
    model.truncateAfter(sequence);
  }

  private void continueTransfer() {
    ShardStorage shard = getShard();
    ShardStorage.Transfer transfer = shard.getTransfer();
    if (transfer == null || random.nextInt(10) == 0) {
      for (int remaining = 1 + random.nextInt(20); remaining > 0; remaining--) {
        model.addRandomRecord(random);
      }
      long sequence = random.nextLong(decidedSequence, model.records.size()) + 1;
      transferSequence = decidedSequence = sequence;
      shard.beginTransfer(model.takeSnapshot(sequence));
      return;
    }
    long through = transfer.remaining().throughSequence();
    boolean omitObsolete = random.nextBoolean();
    List<StoredChange> changes =
        model.getChanges(transfer.remaining()).stream()
            .filter(stored -> !omitObsolete || !model.isObsolete(stored, through))
            .toList();
    int count = Math.min(changes.size(), 1 + random.nextInt(40));
    shard.addTransferPage(new ChangePage(changes.subList(0, count), count == changes.size()));
    if (count == changes.size()) {
      assertThat(shard.getTransfer()).isNull();
      assertThat(shard.getCommitSequence()).isEqualTo(through);
    }
  }

  private void startEntryRead() {
    LogName name = ShardModel.NAMES.get(random.nextInt(ShardModel.NAMES.size()));
    LogState state = getShard().getLogState(name);
    long last = state.lastEntryNumber();
    if (getShard().getCommitSequence() >= transferSequence && state.firstEntryNumber() <= last) {
      long from = random.nextLong(state.firstEntryNumber(), last + 1);
      expectSuccessOrDamage(
          readEntries(name, from, random.nextLong(from, last + 1), random.nextInt(3000)));
      expectSuccessOrDamage(searchByTime(name));
    }
  }

  /** The model's timestamps are in random order. */
  private CompletableFuture<Void> searchByTime(LogName name) {
    LogState state = getShard().getLogState(name);
    List<Entry> retained =
        model
            .getEntries(name, decidedSequence)
            .subList((int) state.firstEntryNumber() - 1, (int) state.lastEntryNumber());
    long sinceMillis = selectTime(retained);
    long untilMillis = selectTime(retained);
    long first = state.firstEntryNumber() + countEntriesBefore(retained, sinceMillis);
    long end = state.firstEntryNumber() + countEntriesBefore(retained, untilMillis);
    return StorageFixture.<EntryRange>startQuery(
            callback -> getShard().findTimeRange(name, sinceMillis, untilMillis, callback))
        .thenAccept(
            range -> assertThat(range).isEqualTo(new EntryRange(first, Math.max(first, end) - 1)));
  }

  private long selectTime(List<Entry> entries) {
    return entries.isEmpty()
        ? random.nextLong()
        : entries.get(random.nextInt(entries.size())).timestampMillis() + random.nextInt(2);
  }

  private static long countEntriesBefore(List<Entry> entries, long timestampMillis) {
    return entries.stream().takeWhile(entry -> entry.timestampMillis() < timestampMillis).count();
  }

  private CompletableFuture<Void> readEntries(LogName name, long from, long through, int maxBytes) {
    List<Entry> expected = new ArrayList<>();
    List<Entry> all = model.getEntries(name, decidedSequence);
    for (long next = from, cost = 0; next <= through && (next == from || cost < maxBytes); next++) {
      expected.add(all.get((int) next - 1));
      cost += expected.getLast().getCostBytes();
    }
    // Only a read that continues another may end early, with the last entry of the read-ahead.
    boolean followsRead = readEnds.contains(new ReadEnd(name, from));
    return StorageFixture.<List<Entry>>startQuery(
            callback -> getShard().readEntries(name, from, through, maxBytes, callback))
        .thenCompose(
            entries -> {
              int count =
                  followsRead
                      ? Math.clamp(entries.size(), Math.min(1, expected.size()), expected.size())
                      : expected.size();
              assertThat(encodeList(entries, Entry::writeTo))
                  .isEqualTo(encodeList(expected.subList(0, count), Entry::writeTo));
              long next = from + count;
              readEnds.add(new ReadEnd(name, next));
              return count < expected.size()
                      && next >= getShard().getLogState(name).firstEntryNumber()
                  ? readEntries(name, next, expected.getLast().number(), maxBytes)
                  : CompletableFuture.completedFuture(null);
            });
  }

  private void startPropertyLoad() {
    expectSuccessOrDamage(loadProperties(ShardModel.NAMES.get(random.nextInt(4))));
  }

  /** The result must include what commits during the load. */
  private CompletableFuture<Void> loadProperties(LogName name) {
    ShardStorage shard = getShard();
    return StorageFixture.<LogName>startQuery(callback -> shard.loadProperties(name, callback))
        .thenRun(
            () -> {
              if (shard.getCommitSequence() >= transferSequence) {
                assertThat(shard.findProperties(name))
                    .isEqualTo(model.getState(name, shard.getCommitSequence()).properties());
              }
            });
  }

  private void startChangeSearch() {
    ShardStorage shard = getShard();
    long commit = shard.getCommitSequence();
    if (commit < transferSequence) {
      return;
    }
    long after = Math.max(0, commit - random.nextInt(1 << random.nextInt(8)));
    byte[] prefix = (random.nextBoolean() ? "" : "doc/").getBytes(UTF_8);
    LogName afterName = ShardModel.NAMES.get(random.nextInt(ShardModel.NAMES.size()));
    ScanPoint start =
        random.nextBoolean()
            ? ScanPoint.ofHash(0)
            : new ScanPoint(afterName.getRoutingHash(), afterName);
    long endHash = Math.min(start.hash() + 1 + random.nextLong(1L << 33), 1L << 32);
    var search = new ChangeSearch(prefix, start, endHash, after, 1 << random.nextInt(5));
    List<LogName> changed =
        model.getChanges(new ChangeRange(after, commit, null, null)).stream()
            .map(stored -> stored.change().name())
            .filter(name -> name.startsWith(prefix) && !start.followsName(name))
            .distinct()
            .toList();
    Consumer<ChangeSearch.Page> verifier =
        page -> {
          assertThat(page.next()).isNotEqualTo(start);
          assertThat(page.names())
              .hasSizeLessThanOrEqualTo(search.maxNames())
              .isEqualTo(changed.stream().filter(page.next()::followsName).toList());
        };
    Optional.ofNullable(shard.findChangedLogsInMemory(search)).ifPresent(verifier);
    expectSuccessOrDamage(
        StorageFixture.<ChangeSearch.Page>startQuery(
                callback -> shard.scanChangedLogs(search, callback))
            .thenAccept(verifier));
  }

  private void startChangeRead() {
    long through = random.nextLong(getShard().getCommitSequence() + 1);
    LogName afterName = ShardModel.NAMES.get(random.nextInt(ShardModel.NAMES.size()));
    ChangeKey afterKey = random.nextBoolean() ? null : new ChangeKey(afterName, through / 2);
    ChangeRange range = new ChangeRange(random.nextLong(through + 1), through, afterKey, null);
    startPageRead(nextPageRange != null && random.nextInt(4) > 0 ? nextPageRange : range);
  }

  private void startPageRead(ChangeRange range) {
    if (range.throughSequence() > getShard().getCommitSequence()) {
      return;
    }
    expectSuccessOrDamage(
        StorageFixture.<ChangePage>startQuery(
                callback -> getShard().readChanges(range, random.nextInt(20_000), callback))
            .thenAccept(
                page -> {
                  verifyPage(range, page);
                  nextPageRange =
                      page.last() ? null : range.resumeAfter(page.changes().getLast().getKey());
                }));
  }

  private void verifyPage(ChangeRange range, ChangePage page) {
    ChangeKey lastKey = page.last() ? null : page.changes().getLast().getKey();
    Map<Long, LogChange> found =
        page.changes().stream()
            .collect(Collectors.toMap(StoredChange::sequence, StoredChange::change));
    List<StoredChange> expected =
        model
            .getChanges(
                new ChangeRange(
                    range.afterSequence(), range.throughSequence(), range.afterKey(), lastKey))
            .stream()
            .filter(c -> found.containsKey(c.sequence()) || !model.isObsolete(c, decidedSequence))
            .map(c -> replaceWithTombstone(c, found.get(c.sequence())))
            .map(c -> removeOmittedEntries(c, found.get(c.sequence())))
            .toList();
    assertThat(encodeList(page.changes(), StoredChange::writeTo))
        .isEqualTo(encodeList(expected, StoredChange::writeTo));
  }

  /** Permits {@code actual} to be a tombstone only in place of an obsolete append. */
  private StoredChange replaceWithTombstone(StoredChange original, @Nullable LogChange actual) {
    if (original.change() instanceof LogChange.Append append
        && append.propertyUpdates().isEmpty()
        && actual instanceof LogChange.Append stored
        && stored.timestampMillis() == LogChange.Append.ERASED_UPDATES_TIMESTAMP + 1
        && model.isObsolete(original, decidedSequence)) {
      return new StoredChange(
          original.sequence(),
          new LogChange.Append(
              append.name(),
              append.getLastEntryNumber() + 1,
              stored.timestampMillis(),
              EntryBatch.EMPTY,
              LogProperties.EMPTY));
    }
    return original.change() instanceof LogChange.Append append
            && !append.propertyUpdates().isEmpty()
            && actual instanceof LogChange.Append stored
            && stored.marksErasedUpdates()
            && model.isObsolete(original, decidedSequence)
        ? new StoredChange(
            original.sequence(),
            LogChange.Append.ofErasedUpdates(append.name(), append.getLastEntryNumber()))
        : original;
  }

  /** Removes the first entries that {@code actual} lacks, provided that they are trimmed. */
  private StoredChange removeOmittedEntries(StoredChange original, @Nullable LogChange actual) {
    if (original.change() instanceof LogChange.Append whole
        && actual instanceof LogChange.Append rest
        && rest.firstEntryNumber()
            <= model.getState(whole.name(), decidedSequence).firstEntryNumber()) {
      List<byte[]> payloads =
          whole.toEntries().stream()
              .filter(entry -> entry.number() >= rest.firstEntryNumber())
              .map(Entry::data)
              .toList();
      return new StoredChange(
          original.sequence(),
          new LogChange.Append(
              whole.name(),
              whole.getLastEntryNumber() - payloads.size() + 1,
              whole.timestampMillis(),
              EntryBatch.of(payloads),
              whole.propertyUpdates()));
    }
    return original;
  }

  private void repairDamage() {
    for (var damaged : getShard().getDamagedRanges()) {
      getShard().repairRange(damaged, model.getChanges(damaged.range()));
    }
    assertThat(getShard().getDamagedRanges()).isEmpty();
  }

  /** A failed comparison leaves the simulation as an exception. */
  private void expectSuccessOrDamage(CompletableFuture<Void> query) {
    query.exceptionally(
        failure -> {
          if (!String.valueOf(failure.getCause().getMessage())
              .matches("(?s).*(damaged|dropped).*")) {
            fixture.simulation.schedule(0, query::join);
          }
          return null;
        });
  }

  private void retryUntilRepaired(Supplier<CompletableFuture<Void>> query) {
    for (int attempt = 0; attempt < 100; attempt++) {
      CompletableFuture<Void> result = query.get();
      fixture.waitUntil(result::isDone);
      if (!result.isCompletedExceptionally()) {
        return;
      }
      assertThat(result.exceptionNow()).hasMessageContaining("damaged data");
      repairDamage();
    }
    throw new AssertionError("a query of shard=" + number + " still fails after 100 repairs");
  }

  private static <T> byte[] encodeList(List<T> elements, BiConsumer<T, ByteWriter> encoder) {
    return ByteWriter.encode(writer -> writer.writeList(elements, encoder));
  }
}
