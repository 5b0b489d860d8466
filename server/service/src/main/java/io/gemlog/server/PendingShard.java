package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.server.tenant.TenantShard;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shows a {@link PendingTail} to the quotas and prefix deletions. Owned by the loop. */
final class PendingShard implements TenantShard {
  private final ShardServices services;
  private final Primary primary;
  private final PendingTail tail;

  PendingShard(ShardServices services, Primary primary, PendingTail tail) {
    this.services = services;
    this.primary = primary;
    this.tail = tail;
  }

  @Override
  public Primary getPrimary() {
    return primary;
  }

  @Override
  public LogState getPendingState(LogName name) {
    if (name.isSlot()) {
      return tail.getSlots().hasSlot(name)
          ? tail.getSlots().getState(name)
          : LogState.NEVER_WRITTEN;
    }
    return tail.getLivePendingState(name);
  }

  @Override
  public List<LogName> listSlots(LogName log) {
    return tail.createSlotDeletes(log, tail.getLivePendingState(log)).stream()
        .map(LogChange::name)
        .toList();
  }

  @Override
  public void listLogs(NameRange range, ShardStorage.Callback<NameRange.Page> callback) {
    ShardStorage storage = primary.getStorage();
    services.listings.addQuery(
        new PageListing(
            () -> storage.findSortedLogsInMemory(range),
            onScanned -> storage.scanSortedLogs(range, onScanned),
            callback));
  }

  @Override
  public void listNames(
      String prefix,
      @Nullable LogName afterName,
      int maxNames,
      ShardStorage.Callback<NameRange.Page> callback) {
    Consumer<ShardStorage.Callback<NameRange.Page>> scan =
        onScanned ->
            primary
                .getStorage()
                .listNames(
                    prefix,
                    afterName,
                    maxNames,
                    onScanned.withResultHandler(
                        names ->
                            onScanned.onResult(
                                new NameRange.Page(names, names.size() < maxNames))));
    services.listings.addQuery(new PageListing(() -> null, scan, callback));
  }

  @Override
  public boolean isBacklogged() {
    return services.isBacklogged();
  }

  @Override
  public boolean tryDeleteLog(LogName log) {
    if (!primary.getStorage().tryLoadLogState(log)
        || tail.mustPostponeDelete(tail.getPendingState(log))) {
      return false;
    }
    primary.activate();
    tail.appendDelete(log);
    return true;
  }

  private final class PageListing implements ListingQueue.Listing {
    private final Supplier<NameRange.@Nullable Page> memorySearch;
    private final Consumer<ShardStorage.Callback<NameRange.Page>> scan;
    private final ShardStorage.Callback<NameRange.Page> callback;

    PageListing(
        Supplier<NameRange.@Nullable Page> memorySearch,
        Consumer<ShardStorage.Callback<NameRange.Page>> scan,
        ShardStorage.Callback<NameRange.Page> callback) {
      this.memorySearch = memorySearch;
      this.scan = scan;
      this.callback = callback;
    }

    @Override
    public boolean tryFinishWithoutScan() {
      if (primary.getState() != Primary.State.SERVING) {
        callback.onUnavailable("the primary has stopped");
        return true;
      }
      NameRange.Page page = memorySearch.get();
      if (page != null) {
        callback.onResult(page);
      }
      return page != null;
    }

    @Override
    public void scanStorage(Runnable onFinished) {
      scan.accept(
          new ShardStorage.Callback<>() {
            @Override
            public void onResult(NameRange.Page page) {
              onFinished.run();
              callback.onResult(page);
            }

            @Override
            public void onUnavailable(String reason) {
              onFinished.run();
              callback.onUnavailable(reason);
            }
          });
    }

    @Override
    public void refuseQuery(RefusalCode code, String message) {
      callback.onUnavailable(message);
    }
  }
}
