package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.ClientMessage.Subscribe.Observation;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import java.util.Optional;

/**
 * Searches the stored changes of a log for a delete that committed while a subscription was
 * interrupted. The state of a recreated log equals that of one that was trimmed to its end. Owned
 * by the loop.
 */
final class MissedDeleteSearch {
  private static final int PAGE_BYTES = 64 << 10;

  private final ShardStorage storage;
  private final LogName name;
  private final long observedEntryNumber;

  /** No delete lies between the observation and this sequence. */
  private long searchedSequence;

  private boolean finished;

  MissedDeleteSearch(ShardStorage storage, LogName name, Observation observation) {
    this.storage = storage;
    this.name = name;
    this.observedEntryNumber = observation.lastEntryNumber();
    this.searchedSequence = observation.sequence();
  }

  /** Returns whether a delete remains possible. It would have removed the observed entry. */
  boolean isNeeded() {
    return !finished
        && storage.getLogSequence(name) > searchedSequence
        && storage.getLogState(name).firstEntryNumber() > observedEntryNumber;
  }

  /** Searches the next changes, and passes the state after a delete among them, if any. */
  void readPage(ShardStorage.Callback<Optional<LogState>> callback) {
    long lastSequence = storage.getLogSequence(name);
    ChangeRange range =
        new ChangeRange(
            searchedSequence,
            lastSequence,
            new ChangeKey(name, searchedSequence),
            new ChangeKey(name, lastSequence));
    long firstEntryNumber = storage.getLogState(name).firstEntryNumber();
    storage.readChanges(
        range,
        PAGE_BYTES,
        callback.withResultHandler(page -> callback.onResult(searchPage(page, firstEntryNumber))));
  }

  private Optional<LogState> searchPage(ChangePage page, long firstEntryNumber) {
    finished = page.last();
    for (StoredChange stored : page.changes()) {
      searchedSequence = stored.sequence();
      if (stored.change() instanceof LogChange.Reset reset && !reset.state().exists()) {
        return Optional.of(reset.state());
      }
      // No delete follows an entry that the log retains.
      finished |=
          stored.change() instanceof LogChange.Append append
              && append.getLastEntryNumber() >= firstEntryNumber;
    }
    return Optional.empty();
  }
}
