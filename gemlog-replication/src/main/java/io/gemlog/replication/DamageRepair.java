package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the stored changes that failed their checksum, one range at a time. Any replica that has
 * committed the range can supply it, so it asks the members, then the targets, and then every other
 * server, which may hold a retired replica.
 */
final class DamageRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepair.class);
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ReplicationContext context;
  private final Replica replica;
  private @Nullable Search search;
  private long nextSearchNanos;

  /** When the replica last had no damage, or repaired a range. */
  private long progressNanos;

  DamageRepair(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.progressNanos = context.loop().getNanoTime();
  }

  void onTick(long nowNanos) {
    if (search != null) {
      search.onTick(nowNanos);
      return;
    }
    List<ChangeRange> ranges = replica.getStorage().getDamagedRanges();
    if (ranges.isEmpty()) {
      progressNanos = nowNanos;
    } else if (nowNanos >= nextSearchNanos) {
      // A random range, so that one that no server can supply does not block the others.
      search = new Search(ranges.get(context.loop().getRandom().nextInt(ranges.size())));
      search.selectNextSource();
    }
  }

  /** Returns whether damage has remained for a long time without any repair. */
  boolean isStalled() {
    return context.loop().getNanoTime() - progressNanos >= STALL_TIMEOUT_NANOS
        && !replica.getStorage().getDamagedRanges().isEmpty();
  }

  void close() {
    if (search != null) {
      search.finish();
    }
  }

  /** One pass over the servers, for one damaged range. */
  private final class Search {
    private final ChangeRange damaged;
    private final Deque<Integer> serverIds = new ArrayDeque<>();
    private @Nullable Peer source;
    private boolean fetching;
    private long connectDeadlineNanos;

    Search(ChangeRange damaged) {
      this.damaged = damaged;
      ShardConfiguration configuration = replica.getConfiguration();
      Stream.of(
              configuration.members().reversed().stream().map(Member::serverId),
              configuration.targets().stream(),
              context.view().getServers().stream().map(ServerInfo::id))
          .flatMap(ids -> ids)
          .distinct()
          .forEachOrdered(serverIds::add);
    }

    void selectNextSource() {
      releaseSource();
      while (source == null && !serverIds.isEmpty()) {
        source = context.peers().findLatestPeer(serverIds.removeFirst());
      }
      if (source == null) {
        LOGGER.debug("No server supplied the damaged {} of shard={}", damaged, replica.getShard());
        nextSearchNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
        finish();
      } else {
        context.peers().openTemporaryLink(source);
        connectDeadlineNanos = context.loop().getNanoTime() + CONNECT_TIMEOUT_NANOS;
      }
    }

    void onTick(long nowNanos) {
      if (fetching || source == null) {
        return;
      }
      if (source.isConnected()) {
        fetching = true;
        fetchChanges(source, damaged, new ArrayList<>());
      } else if (nowNanos >= connectDeadlineNanos) {
        selectNextSource();
      }
    }

    private void fetchChanges(Peer peer, ChangeRange remaining, List<StoredChange> changes) {
      context
          .transfers()
          .fetchChanges(peer, replica.getShard(), remaining, page -> onPage(peer, page, changes));
    }

    private void onPage(Peer peer, @Nullable ChangePage page, List<StoredChange> changes) {
      if (!fetching) {
        return;
      }
      if (page == null) {
        selectNextSource();
        return;
      }
      changes.addAll(page.changes());
      if (!page.last()) {
        fetchChanges(peer, damaged.resumeAfter(changes.getLast().getKey()), changes);
        return;
      }
      LOGGER.info(
          "Repairing changeCount={} of shard={} from {}", changes.size(), replica.getShard(), peer);
      if (!replica.getConfiguration().members().contains(peer.getMember())) {
        LOGGER.debug("The source of the repair, {}, is not a member", peer);
      }
      ShardStorage storage = replica.getStorage();
      // After a partial transfer, the range also spans changes that this replica never received.
      // Copies of a sealed shard would show them, and differ from this member.
      changes.removeIf(
          stored -> stored.sequence() > storage.getLogSequence(stored.change().name()));
      storage.repairRange(damaged, changes);
      progressNanos = context.loop().getNanoTime();
      finish();
    }

    void finish() {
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
