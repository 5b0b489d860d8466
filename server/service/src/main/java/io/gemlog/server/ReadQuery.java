package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the state of a log and a range of its entries. */
final class ReadQuery extends Query<List<Entry>> {
  private static final int STRING_OVERHEAD_BYTES = 48;
  private static final EntryRange EMPTY_RANGE = EntryRange.ofRetained(LogState.NEVER_WRITTEN);

  private final Read request;
  private final long startNanos;
  private LogState state = LogState.NEVER_WRITTEN;
  private EntryRange range = EMPTY_RANGE;
  private boolean sealed;

  /** Whether a bound of the read can lie among entries that a trim has removed. */
  private boolean trimmed;

  /** The {@link #range}, unless the result is a position among those entries. */
  private EntryRange reportedRange = range;

  ReadQuery(ClientSession session, ShardService shard, Read request) {
    super(session, shard, request.requestId(), estimateFieldBytes(request));
    this.request = request;
    this.startNanos = session.getMetrics().startRead();
  }

  private static int estimateFieldBytes(Read request) {
    int bytes = request.name().getBytes().length;
    for (String key : request.propertyKeys()) {
      bytes += STRING_OVERHEAD_BYTES + Character.BYTES * key.length();
    }
    return bytes;
  }

  @Override
  void discardState() {
    state = LogState.NEVER_WRITTEN;
  }

  @Override
  long prefetchRequest() {
    return request.name().getHash() + request.range().lastCount() + startNanos;
  }

  @Override
  void requestPrefetch() {
    shard.getStorage().requestPrefetch(request.name());
  }

  @Override
  LogName getLogName() {
    return request.name();
  }

  @Override
  void readStorage(ShardStorage storage) {
    if (findProperties() == null) {
      storage.loadProperties(request.name(), withResultHandler(_ -> executeQuery()));
      return;
    }
    String delay = captureState();
    ReadRange requested = request.range();
    if (delay != null) {
      repeatAfterCommits(delay);
    } else if (requested.hasTimeBound() && state.firstEntryNumber() <= state.lastEntryNumber()) {
      storage.findTimeRange(
          request.name(),
          requested.sinceMillis(),
          requested.untilMillis(),
          withResultHandler(this::handleTimeRange));
    } else {
      readEntries(storage);
    }
  }

  /** Entries never change, so the captured state still applies unless the range has lost some. */
  private void handleTimeRange(EntryRange withinTimes) {
    selectEntries(withinTimes);
    if (tryLoadState()
        && shard.getStorage().getLogState(request.name()).firstEntryNumber()
            <= range.firstEntryNumber()) {
      readEntries(shard.getStorage());
    } else {
      executeQuery();
    }
  }

  private void readEntries(ShardStorage storage) {
    long first = range.firstEntryNumber();
    if (sealed) {
      shard
          .getSealedLogs()
          .readSurviving(
              request.name(),
              first,
              request.maxEntries(),
              getMaxBytes(),
              withResultHandler(entries -> onResult(cutAtRangeEnd(entries))));
    } else {
      storage.readEntries(request.name(), first, getThroughEntryNumber(), getMaxBytes(), this);
    }
  }

  private List<Entry> cutAtRangeEnd(List<Entry> surviving) {
    return surviving.stream()
        .takeWhile(entry -> entry.number() <= range.lastEntryNumber())
        .toList();
  }

  @Override
  @Nullable List<Entry> findInMemory(ShardStorage storage) {
    return !request.range().hasTimeBound()
            && findProperties() != null
            && captureState() == null
            && !sealed
        ? storage.findEntriesInMemory(
            request.name(), range.firstEntryNumber(), getThroughEntryNumber(), getMaxBytes())
        : null;
  }

  /** Returns at least the requested properties, or null if they are on the disk. */
  private @Nullable LogProperties findProperties() {
    if (!request.includeProperties()) {
      return LogProperties.EMPTY;
    }
    if (shard.getSealedLogs().isDeletedByLoss(request.name())) {
      return shard.getSealedLogs().getDeletedState(request.name()).properties();
    }
    List<String> keys = request.propertyKeys();
    LogState stored = shard.getStorage().getLogState(request.name());
    LogProperties summary = stored.properties();
    LogProperties properties =
        !keys.isEmpty() && PropertySummary.coversKeys(summary, keys)
            ? summary
            : shard.getStorage().findProperties(request.name());
    if (properties == null) {
      return null;
    }
    LogState visible = ForkProperties.hideIfStaged(stored.withProperties(properties));
    if (keys.contains(ForkProperties.EXPIRY_PROOF)) {
      String proof = shard.createExpiryProof(visible.properties());
      return visible
          .properties()
          .merge(LogProperties.of(Map.of(ForkProperties.EXPIRY_PROOF, proof)));
    }
    return keys.isEmpty()
        ? SnapshotSlots.omitRowsWithoutBytes(shard.getStorage(), request.name(), visible)
        : visible.properties();
  }

  /**
   * Takes the log's state, and the range without its time bounds. Returns why the read must be
   * repeated later, or null.
   */
  private @Nullable String captureState() {
    state = shard.getSealedLogs().getLogState(request.name());
    sealed = shard.getSealedLogs().isSealed(request.name());
    trimmed =
        state.firstEntryNumber() > request.range().fromEntryNumber()
            && state.exists()
            && !sealed
            // An earlier client would take such a position for an empty result.
            && session.getProtocolVersion() >= 4
            && request.range().hasOtherBounds()
            && LogStart.of(state) != LogStart.START;
    selectEntries(EntryRange.ofRetained(state));
    boolean resetTtl = request.maxEntries() > 0 && !request.keepsTtl();
    var delay = shard.findReadDelay(request.name(), state, resetTtl);
    state =
        request.includeProperties()
            ? state
                .withProperties(requireNonNull(findProperties()))
                .selectProperties(request.propertyKeys())
            : state.withoutProperties();
    // A backup of version 3 needs the property, and version 4 omits it in the client.
    if (session.getProtocolVersion() < 3) {
      state = state.withProperties(LogStart.omitKey(state.properties()));
    }
    return delay;
  }

  private void selectEntries(EntryRange withinTimes) {
    range = request.range().selectEntries(withinTimes, state.lastEntryNumber());
    reportedRange =
        trimmed
            ? request
                .range()
                .locateInTrimmedLog(
                    range, withinTimes, state.firstEntryNumber(), request.maxEntries())
            : range;
  }

  private long getThroughEntryNumber() {
    return range.firstEntryNumber() + Math.min(request.maxEntries(), range.getEntryCount()) - 1;
  }

  private int getMaxBytes() {
    return Math.clamp(request.maxBytes(), 1, QueryScheduler.MAX_RESPONSE_BYTES);
  }

  @Override
  ClientMessage createResponse(List<Entry> entries) {
    ReadResult result =
        new ReadResult(request.requestId(), state, entries, shard.getHistoryMark(), reportedRange);
    if (!sealed) {
      return result;
    }
    Refusal refusal = shard.getSealedLogs().createRefusal(request.requestId(), request.name());
    return new SealedReadResult(result, refusal.message());
  }

  @Override
  void recordAnswer(long resultBytes) {
    session.getMetrics().finishRead(request.name(), resultBytes, startNanos);
  }

  @Override
  long measureResult(List<Entry> entries) {
    return Entry.getCostBytes(entries) + state.properties().estimateBytes();
  }
}
