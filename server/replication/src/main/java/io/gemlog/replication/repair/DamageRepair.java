package io.gemlog.replication.repair;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.recovery.InventoryExchange;
import io.gemlog.replication.recovery.StoredInterval;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.ShardStorage.DamagedRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the stored changes that failed their checksum, one range at a time. Any replica that has
 * committed the range can supply it, so it asks the members, then the targets, and then every other
 * server, which may hold a retired replica. Each source, this replica included, supplies the
 * changes up to its own next damaged block, so one intact copy of each block suffices. Failing
 * that, it combines shorter replicas and segments, or tries a {@link BlockUnion}.
 *
 * <p>Only a running member does this. A source omits the changes that a committed trim or delete
 * has made obsolete, so another replica must also catch up: see {@link SegmentRepair}.
 */
public final class DamageRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepair.class);
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A union reads the whole replica, so its interval doubles up to this. */
  private static final long MAX_UNION_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ReplicationContext context;
  private final Replica replica;
  private final SegmentRepair segmentRepair;

  /** By damaged range, the part that is not yet restored. It outlasts a search that fails. */
  private final Map<DamagedRange, ChangeRange> remainingRanges = new HashMap<>();

  private @Nullable Search search;
  private long nextSearchNanos;
  private long checkedVersion;
  private boolean searchFailed;
  private long nextUnionNanos;
  private long unionIntervalNanos = RETRY_INTERVAL_NANOS;

  /** When the replica last had no damage, or repaired a range. */
  private long progressNanos;

  public DamageRepair(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.segmentRepair = new SegmentRepair(context, replica);
    this.progressNanos = context.loop().getNanoTime();
    this.nextUnionNanos = progressNanos;
  }

  public void onTick(long nowNanos) {
    if (!replica.isRunningMember()) {
      segmentRepair.onTick(nowNanos);
      progressNanos = nowNanos;
      return;
    }
    dropUnneededEpochs();
    if (search != null) {
      search.onTick(nowNanos);
      return;
    }
    List<DamagedRange> ranges = replica.getStorage().getDamagedRanges();
    // A compaction may have removed a partly restored chunk.
    remainingRanges.keySet().retainAll(ranges);
    if (ranges.isEmpty()) {
      searchFailed = false;
      nextUnionNanos = nowNanos;
      unionIntervalNanos = RETRY_INTERVAL_NANOS;
      progressNanos = nowNanos;
    } else if (nowNanos >= nextSearchNanos) {
      // A random range, so that one that no server can supply does not block the others.
      search = new Search(ranges.get(context.loop().getRandom().nextInt(ranges.size())));
      search.startPass();
    }
  }

  /** A repair needs an old epoch only for the uncommitted records of a server that is no member. */
  private void dropUnneededEpochs() {
    ShardConfiguration configuration = replica.getConfiguration();
    if (configuration.version() != checkedVersion) {
      checkedVersion = configuration.version();
      if (configuration.getServerIds().size() == configuration.members().size()) {
        replica.getStorage().getSessions().dropOldEpochs();
      }
    }
  }

  /** Damage that was found without a tick before has not lasted since the last one. */
  public void onActivated() {
    progressNanos = context.loop().getNanoTime();
  }

  public boolean hasTickWork() {
    return search != null || searchFailed || !replica.getStorage().getDamagedRanges().isEmpty();
  }

  /** Returns whether damage has remained for a long time without any repair. */
  public boolean isStalled() {
    return context.loop().getNanoTime() - progressNanos >= STALL_TIMEOUT_NANOS
        && !replica.getStorage().getDamagedRanges().isEmpty();
  }

  public void close() {
    segmentRepair.cancelAttempt();
    if (search != null) {
      search.finish();
    }
  }

  /** Restores the changes of one damaged range, in passes over the servers while any adds some. */
  private final class Search implements ShardStorage.Callback<ChangePage>, PartialRepair.Listener {
    private final PartialRepair partialRepair =
        new PartialRepair(context, replica, /* salvaging= */ false, this);
    private final DamagedRange damaged;

    private final Deque<Integer> serverIds = new ArrayDeque<>();
    private boolean suppliedByPeer;
    private boolean finished;
    private @Nullable Peer source;
    private @Nullable BlockUnion union;
    private boolean fetching;
    private long connectDeadlineNanos;

    Search(DamagedRange damaged) {
      this.damaged = damaged;
    }

    void startPass() {
      if (finished) {
        return;
      }
      replica
          .getStorage()
          .readChanges(getRemainingRange(), context.settings().transferPageBytes(), this);
    }

    @Override
    public void onResult(ChangePage localPage) {
      if (finished) {
        return;
      }
      restorePage(localPage, () -> context.transfers().runWhenWritable(this::startPass));
    }

    @Override
    public void onUnavailable(String reason) {
      if (!finished) {
        askPeers();
      }
    }

    private ChangeRange getRemainingRange() {
      return remainingRanges.getOrDefault(damaged, damaged.range());
    }

    private void askPeers() {
      suppliedByPeer = false;
      ShardConfiguration configuration = replica.getConfiguration();
      Stream.of(
              configuration.members().reversed().stream().map(Member::serverId),
              configuration.targets().stream(),
              context.view().getServers().stream().map(ServerInfo::id))
          .flatMap(ids -> ids)
          .distinct()
          .forEachOrdered(serverIds::add);
      selectNextSource();
    }

    private void selectNextSource() {
      releaseSource();
      while (source == null && !serverIds.isEmpty()) {
        source = context.peers().findLatestPeer(serverIds.removeFirst());
      }
      if (source != null) {
        context.peers().openTemporaryLink(source);
        connectDeadlineNanos = context.loop().getNanoTime() + CONNECT_TIMEOUT_NANOS;
      } else if (suppliedByPeer) {
        startPass();
      } else {
        collectInventories(replica.getConfiguration().getServerIds().iterator(), new TreeMap<>());
      }
    }

    private void collectInventories(
        Iterator<Integer> remainingIds, Map<Integer, Inventory> inventories) {
      while (!finished && remainingIds.hasNext()) {
        Peer peer = context.peers().findLatestPeer(remainingIds.next());
        if (peer != null) {
          context
              .transfers()
              .fetchInventory(
                  peer,
                  replica.getShard(),
                  inventory -> {
                    if (inventory != null) {
                      inventories.put(peer.getMember().serverId(), inventory);
                    }
                    collectInventories(remainingIds, inventories);
                  });
          return;
        }
      }
      if (!finished) {
        restoreFromIntervals(inventories);
      }
    }

    private void restoreFromIntervals(Map<Integer, Inventory> inventories) {
      int serverId = context.self().serverId();
      inventories.put(serverId, new InventoryExchange(context, replica).createInventory());
      List<StoredInterval> allIntervals =
          StoredInterval.listAll(
              inventories, replica.getStorage(), replica.getConfiguration().recoveries());
      List<StoredInterval> intervals =
          allIntervals.stream().filter(interval -> !interval.isInReplicaOf(serverId)).toList();
      if (context.loop().getNanoTime() >= nextUnionNanos
          && (searchFailed || intervals.stream().anyMatch(this::isCompleteReplica))) {
        union = new BlockUnion(context, replica, allIntervals, this);
        union.restoreNextRange();
        return;
      }
      List<StoredInterval> cover =
          StoredInterval.selectCover(intervals, getRemainingRange(), context.loop().getRandom());
      if (cover.isEmpty()) {
        onFailure("the replicas and segments leave a gap");
      } else {
        partialRepair.restoreRange(getRemainingRange(), cover);
      }
    }

    /** Such a replica has just failed to supply the range, so it is probably damaged too. */
    private boolean isCompleteReplica(StoredInterval interval) {
      return interval.segment() == null
          && interval.throughSequence() >= damaged.range().throughSequence();
    }

    @Override
    public void onComplete() {
      if (union != null) {
        LOGGER.info("Repairing shard={} from the intact blocks of all servers", replica.getShard());
        finish();
        return;
      }
      LOGGER.debug(
          "Several replicas and segments supplied the repair of shard={}", replica.getShard());
      restorePage(new ChangePage(List.of(), /* last= */ true), () -> {});
    }

    @Override
    public void onFailure(String reason) {
      LOGGER.debug(
          "No server supplied the damaged {} of shard={}: {}", damaged, replica.getShard(), reason);
      nextSearchNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
      searchFailed = true;
      if (union != null) {
        unionIntervalNanos = Math.min(2 * unionIntervalNanos, MAX_UNION_INTERVAL_NANOS);
        nextUnionNanos = context.loop().getNanoTime() + unionIntervalNanos;
      }
      finish();
    }

    void onTick(long nowNanos) {
      if (fetching || source == null) {
        return;
      }
      if (source.isConnected()) {
        fetching = true;
        fetchChanges(source);
      } else if (nowNanos >= connectDeadlineNanos) {
        selectNextSource();
      }
    }

    private void fetchChanges(Peer peer) {
      context
          .transfers()
          .fetchChanges(peer, replica.getShard(), getRemainingRange(), page -> onPage(peer, page));
    }

    private void onPage(Peer peer, @Nullable ChangePage page) {
      if (!fetching) {
        return;
      }
      if (page == null) {
        selectNextSource();
        return;
      }
      suppliedByPeer = true;
      if (!replica.getConfiguration().members().contains(peer.getMember())) {
        LOGGER.debug("The source of the repair, {}, is not a member", peer);
      }
      restorePage(page, () -> fetchChanges(peer));
    }

    private void restorePage(ChangePage page, Runnable readNextPage) {
      ShardStorage storage = replica.getStorage();
      if (!storage.tryLoadLogStates(page.changes())) {
        onFailure("a page of deleted names is unreadable");
        return;
      }
      // After a salvage, the source may have changes that a partial transfer never supplied here.
      List<StoredChange> changes =
          page.changes().stream()
              .filter(stored -> stored.sequence() <= storage.getLogSequence(stored.change().name()))
              .toList();
      // The page's memory may be reused before the callback.
      ChangeKey lastKey = page.last() ? null : page.changes().getLast().getKey();
      storage.selectMissingChanges(
          changes,
          new ShardStorage.Callback<>() {
            @Override
            public void onResult(List<StoredChange> missing) {
              if (finished) {
                return;
              }
              progressNanos = context.loop().getNanoTime();
              if (lastKey == null) {
                LOGGER.info(
                    "Repairing changeCount={} of shard={}", missing.size(), replica.getShard());
                storage.repairRange(damaged, missing);
                remainingRanges.remove(damaged);
                finish();
              } else {
                storage.restoreChanges(missing);
                remainingRanges.put(damaged, damaged.range().resumeAfter(lastKey));
                readNextPage.run();
              }
            }

            @Override
            public void onUnavailable(String reason) {
              if (!finished) {
                onFailure(reason);
              }
            }
          });
    }

    void finish() {
      finished = true;
      partialRepair.close();
      if (union != null) {
        union.close();
      }
      releaseSource();
      search = null;
    }

    private void releaseSource() {
      if (source != null) {
        context.peers().closeTemporaryLink(source);
      }
      source = null;
      fetching = false;
    }
  }
}
