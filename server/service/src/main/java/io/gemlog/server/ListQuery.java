package io.gemlog.server;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.ReadCallback;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists one page of a shard's logs: it is confirmed, and then waits in the {@link ListingQueue}.
 */
final class ListQuery implements ReadCallback, ListingQueue.Listing {
  static final int MAX_PAGE_NAMES = QueryScheduler.MAX_RESPONSE_BYTES / Limits.MAX_NAME_BYTES;

  /** A query, and its request with three names. */
  private static final int CHARGED_BYTES = 4 * Limits.MAX_NAME_BYTES;

  private static final int SCAN_GROWTH_FACTOR = 8;

  private final ClientSession session;
  private final ShardService shard;
  private final ListingQueue queue;
  private final ListLogs request;
  private final int maxNames;

  /** Exceeds {@link #maxNames} once a whole page has expired. */
  private int scanLimit;

  private @Nullable NameRange sortedRange;

  /** Ends the latest page without a visible log. */
  private @Nullable LogName omittedName;

  ListQuery(ClientSession session, ShardService shard, ListingQueue queue, ListLogs request) {
    this.session = session;
    this.shard = shard;
    this.queue = queue;
    this.request = request;
    maxNames = Math.clamp(request.maxNames(), 1, MAX_PAGE_NAMES);
    setScanLimit(maxNames);
  }

  private void setScanLimit(int nameCount) {
    scanLimit = nameCount;
    String after = request.sortedAfter();
    sortedRange =
        after == null || request.includeDeleted()
            ? null
            : new NameRange(
                request.prefix(), omittedName == null ? after : omittedName.toString(), scanLimit);
  }

  int getMaxNames() {
    return maxNames;
  }

  void submitQuery() {
    // Only the backup commands list deleted names.
    if (request.includeDeleted() && session.getProtocolVersion() < 4) {
      session.refuseRequest(
          request.requestId(),
          RefusalCode.INVALID,
          "a backup with protocolVersion=%d would lack parts of the logs: upgrade the gemlog command"
              .formatted(session.getProtocolVersion()));
    } else if (session.getQueries().admitQuery(CHARGED_BYTES)) {
      shard.confirmRead(this);
    } else {
      session.refuseRequest(
          request.requestId(),
          RefusalCode.OVERLOADED,
          session.getQueries().describeRefusal(CHARGED_BYTES));
    }
  }

  @Override
  public void onConfirmed() {
    queue.addQuery(this);
  }

  @Override
  public void onAborted() {
    session.redirectRequest(request.requestId());
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }

  @Override
  public boolean tryFinishWithoutScan() {
    if (!shard.isReadable()) {
      onAborted();
      return true;
    }
    if (!session.getQueries().admitsListing((long) maxNames * Limits.MAX_NAME_BYTES)) {
      refuseQuery(RefusalCode.OVERLOADED, "the connection has too many unread responses");
      return true;
    }
    String delay = shard.findListingDelay();
    if (delay != null) {
      refuseQuery(RefusalCode.UNAVAILABLE, delay);
      return true;
    }
    NameRange.Page page =
        sortedRange == null ? null : shard.getStorage().findSortedLogsInMemory(sortedRange);
    if (page != null) {
      sendPage(page);
    }
    return page != null;
  }

  @Override
  public void scanStorage(Runnable onFinished) {
    ShardStorage storage = shard.getStorage();
    var callback =
        new ShardStorage.Callback<NameRange.Page>() {
          @Override
          public void onResult(NameRange.Page page) {
            sendPage(page);
            onFinished.run();
          }

          @Override
          public void onUnavailable(String reason) {
            refuseQuery(RefusalCode.UNAVAILABLE, reason);
            onFinished.run();
          }
        };
    ShardStorage.Callback<List<LogName>> hashOrderCallback =
        callback.withResultHandler(
            names -> callback.onResult(new NameRange.Page(names, names.size() < scanLimit)));
    if (sortedRange != null) {
      storage.scanSortedLogs(sortedRange, callback);
    } else if (request.includeDeleted()) {
      storage.listNames(request.prefix(), request.afterName(), scanLimit, hashOrderCallback);
    } else {
      LogName afterName = omittedName == null ? request.afterName() : omittedName;
      storage.listLogs(request.prefix(), afterName, scanLimit, hashOrderCallback);
    }
  }

  private void sendPage(NameRange.Page page) {
    if (!shard.isReadable()) {
      onAborted();
      return;
    }
    String delay = request.includeDeleted() ? null : expireDueLogs(page.names());
    if (delay == null && request.includeDeleted()) {
      sendNames(page.names(), page.last());
    } else if (delay == null) {
      sendSurvivingNames(page);
    } else if (queue.tryRetainNames(page.names().size())) {
      shard.awaitCommits(
          committed -> {
            queue.releaseNames(page.names().size());
            if (committed) {
              sendSurvivingNames(page);
            } else {
              refuseQuery(RefusalCode.UNAVAILABLE, delay);
            }
          });
    } else {
      refuseQuery(RefusalCode.UNAVAILABLE, delay);
    }
  }

  /**
   * Omits the expired logs and the staged forks. An empty page would not advance the client's
   * cursor, so the query then continues after it.
   */
  private void sendSurvivingNames(NameRange.Page page) {
    List<LogName> names =
        page.names().stream()
            .filter(
                name ->
                    shard.getStorage().hasLog(name)
                        && shard.getSealedLogs().getLogState(name).exists())
            .toList();
    if (names.isEmpty() && !page.last()) {
      omittedName = page.names().getLast();
      setScanLimit(Math.min(SCAN_GROWTH_FACTOR * scanLimit, MAX_PAGE_NAMES));
      queue.addQuery(this);
    } else {
      sendNames(names, page.last());
    }
  }

  private void sendNames(List<LogName> names, boolean last) {
    boolean sealed = shard.getSealedLogs().hasUnacceptedLoss();
    // A client of version 2 cannot see the flag.
    if (sealed && session.getProtocolVersion() < 3) {
      refuseQuery(RefusalCode.SEALED, ListResult.describeSeal(request.shard()));
      return;
    }
    session.send(
        new ListResult(
            request.requestId(),
            names.subList(0, Math.min(names.size(), maxNames)),
            last && names.size() <= maxNames,
            sortedRange != null,
            sealed));
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }

  /**
   * Returns why an expired log delays the page, or null. It may be omitted only once its deletion
   * commits.
   */
  private @Nullable String expireDueLogs(List<LogName> names) {
    String firstDelay = null;
    for (LogName name : names) {
      String delay =
          shard.findReadDelay(
              name, shard.getStorage().getLiveLogState(name), /* resetTtl= */ false);
      firstDelay = firstDelay == null ? delay : firstDelay;
    }
    return firstDelay;
  }

  @Override
  public void refuseQuery(RefusalCode code, String message) {
    session.refuseRequest(request.requestId(), code, message);
    session.getQueries().releaseQuery(CHARGED_BYTES);
  }
}
