package io.gemlog.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedCursor;
import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.protocol.message.ClientMessage.FeedResult;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.ReadCallback;
import io.gemlog.replication.control.RecoveryArchiveClient;
import io.gemlog.storage.ChangeSearch;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the change feed of one hash range: it is confirmed, and then waits in the {@link
 * ListingQueue}. It finds the changed names in the storage, and reports their current states. Owned
 * by the loop. See journal/change-feed.md.
 */
final class ChangeQuery implements ReadCallback, ListingQueue.Listing {
  /** A query, and its request with a prefix and a name. */
  static final int CHARGED_BYTES = 4 * Limits.MAX_NAME_BYTES;

  private final ClientSession session;
  private final ShardService shard;
  private final ListingQueue queue;
  private final ReadFeed request;
  private final FeedPosition position;
  private final ChangeSearch search;

  /** {@code shardEndHash} ends the hash range of {@code shard}, and so that of the result. */
  ChangeQuery(
      ClientSession session,
      ShardService shard,
      long shardEndHash,
      ListingQueue queue,
      ReadFeed request) {
    this.session = session;
    this.shard = shard;
    this.queue = queue;
    this.request = request;
    FeedPosition requested = request.position();
    position =
        requested.selectRange(requested.startHash(), Math.min(requested.endHash(), shardEndHash));
    search =
        new ChangeSearch(
            request.prefix().getBytes(UTF_8),
            position.getNextPoint(),
            position.endHash(),
            position.listsExisting() ? 0 : position.sequence(),
            isWatch() ? 0 : Math.clamp(request.maxChanges(), 1, ReadFeed.MAX_CHANGES));
  }

  private boolean isWatch() {
    return request.mode() == ReadFeed.Mode.WATCH;
  }

  /** After a split, only a result tells the client to watch the rest of its range elsewhere. */
  private boolean coversRequestedRange() {
    return position.endHash() == request.position().endHash();
  }

  void submitQuery() {
    if (session.getQueries().admitQuery(CHARGED_BYTES)) {
      shard.confirmRead(this);
    } else {
      sendRefusal(RefusalCode.OVERLOADED, session.getQueries().describeRefusal(CHARGED_BYTES));
    }
  }

  @Override
  public void onConfirmed() {
    queue.addQuery(this);
  }

  @Override
  public void onAborted() {
    session.getChangeWatches().removeWatch(request.requestId());
    session.redirectRequest(request.requestId());
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }

  @Override
  public boolean tryFinishWithoutScan() {
    if (!checkPosition()) {
      return true;
    }
    HistoryMark mark = shard.getHistoryMark();
    if (!position.isStarted()) {
      sendResult(List.of(), position.startAt(mark), /* needsScan= */ false);
      return true;
    }
    if (request.position().scan() != null && position.scan() == null) {
      // A split has left this shard a range that the pass has completed. Another could repeat a
      // log.
      ScanPoint end = ScanPoint.ofHash(position.endHash());
      sendResult(
          List.of(), position.advanceTo(end, position.sequence(), mark), /* needsScan= */ false);
      return true;
    }
    ChangeSearch.Page page = shard.getStorage().findChangedLogsInMemory(search);
    if (page == null && request.mode() == ReadFeed.Mode.SCAN) {
      return false;
    }
    if (page == null) {
      sendResult(List.of(), position, /* needsScan= */ true);
    } else if (isWatch() && position.scan() == null && coversRequestedRange()) {
      FeedPosition current =
          position.advanceTo(ScanPoint.ofHash(position.endHash()), mark.sequence(), mark);
      session.getChangeWatches().startWatch(request.requestId(), shard, search.prefix(), current);
      session.getQueries().releaseQuery(CHARGED_BYTES);
    } else {
      sendPage(page, mark.sequence());
    }
    return true;
  }

  @Override
  public void scanStorage(Runnable onFinished) {
    long throughSequence = shard.getStorage().getCommitSequence();
    shard
        .getStorage()
        .scanChangedLogs(
            search,
            new ShardStorage.Callback<>() {
              @Override
              public void onResult(ChangeSearch.Page page) {
                if (checkPosition()) {
                  sendPage(page, throughSequence);
                }
                onFinished.run();
              }

              @Override
              public void onUnavailable(String reason) {
                refuseQuery(RefusalCode.UNAVAILABLE, reason);
                onFinished.run();
              }
            });
  }

  /** Returns whether the storage has every change after the position, or ends the query. */
  private boolean checkPosition() {
    if (!shard.isReadable()) {
      onAborted();
      return false;
    }
    HistoryMark mark = position.mark();
    String delay = shard.findListingDelay();
    ShardLineage lineage =
        position.isStarted() ? shard.findLineage(mark.branchId()) : shard.getLineage();
    if (!session.getQueries().admitsListing((long) search.maxNames() * Limits.MAX_NAME_BYTES)) {
      refuseQuery(RefusalCode.OVERLOADED, "the connection has too many unread responses");
    } else if (shard.getSealedLogs().hasUnacceptedLoss()) {
      refuseQuery(RefusalCode.SEALED, ListResult.describeSeal(shard.getShard()));
    } else if (delay != null) {
      refuseQuery(RefusalCode.UNAVAILABLE, delay);
    } else if (lineage == null) {
      refuseQuery(RefusalCode.UNAVAILABLE, RecoveryArchiveClient.FETCHING_MESSAGE);
    } else if (shard.getHistoryMark().equals(HistoryMark.NONE)) {
      // A position with that mark counts as not started.
      refuseQuery(RefusalCode.UNAVAILABLE, "shard=" + shard.getShard() + " has no commit yet");
    } else if (!position.isStarted()) {
      return true;
    } else if (!lineage.containsMark(mark) || shard.getSealedLogs().isSalvagedAfter(mark)) {
      refuseQuery(
          RefusalCode.HISTORY_CHANGED,
          "a recovery may have replaced changes of shard=%d that the cursor has passed: %s"
              .formatted(shard.getShard(), FeedCursor.RESTART_ADVICE));
    } else if (mark.sequence() > shard.getStorage().getCommitSequence()) {
      refuseQuery(RefusalCode.UNAVAILABLE, "the primary has not committed the cursor's sequence");
    } else {
      return true;
    }
    return false;
  }

  /**
   * A listing includes the logs that were deleted after the feed began, because a consumer may have
   * processed a page with such a log and then lost that page's cursor.
   */
  private void sendPage(ChangeSearch.Page page, long throughSequence) {
    List<ChangedLog> changes = new ArrayList<>(page.names().size());
    for (LogName name : page.names()) {
      if (!shard.getStorage().tryLoadLogState(name)) {
        refuseQuery(RefusalCode.UNAVAILABLE, ClientSession.describeUnreadableState(name));
        return;
      }
      LogState state = shard.getSealedLogs().getLogState(name);
      if (state.exists() || isDeletedSincePosition(name)) {
        changes.add(ChangedLog.of(name, state));
      }
    }
    FeedPosition next = position.advanceTo(page.next(), throughSequence, shard.getHistoryMark());
    sendResult(changes, next, /* needsScan= */ next.scan() != null);
  }

  /** The writes of a staged fork are no change yet. */
  private boolean isDeletedSincePosition(LogName name) {
    LogState stored = shard.getStorage().getLogState(name);
    long sequence =
        ForkProperties.isStaged(stored.properties())
            ? LifecycleProperties.getNumber(stored, ForkProperties.STAGED_AFTER)
            : -1;
    return (sequence < 0 ? shard.getStorage().getLogSequence(name) : sequence)
        > position.sequence();
  }

  private void sendResult(List<ChangedLog> changes, FeedPosition next, boolean needsScan) {
    session.getChangeWatches().removeWatch(request.requestId());
    session.send(new FeedResult(request.requestId(), changes, next, needsScan));
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }

  @Override
  public void refuseQuery(RefusalCode code, String message) {
    sendRefusal(code, message);
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }

  /** A client repeats a watch only if it is unavailable. */
  private void sendRefusal(RefusalCode code, String message) {
    session.getChangeWatches().removeWatch(request.requestId());
    session.refuseRequest(
        request.requestId(),
        isWatch() && code == RefusalCode.OVERLOADED ? RefusalCode.UNAVAILABLE : code,
        message);
  }
}
