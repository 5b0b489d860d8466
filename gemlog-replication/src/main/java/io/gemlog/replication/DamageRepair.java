package io.gemlog.replication;

import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.peer.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the stored changes that failed their checksum with another member's, one range at a
 * time.
 */
final class DamageRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepair.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReplicationContext context;
  private final Replica replica;
  private boolean repairing;
  private boolean closed;
  private long nextAttemptNanos;

  DamageRepair(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  void onTick(long nowNanos) {
    if (repairing || nowNanos < nextAttemptNanos) {
      return;
    }
    List<ChangeRange> ranges = replica.getStorage().getDamagedRanges();
    Peer source = ranges.isEmpty() ? null : replica.selectSource(true);
    if (source != null) {
      // A random range, so that one that no member can supply does not block the others.
      ChangeRange range = ranges.get(context.loop().getRandom().nextInt(ranges.size()));
      repairing = true;
      fetchChanges(source, range, range, new ArrayList<>());
    }
  }

  void close() {
    closed = true;
  }

  private void fetchChanges(
      Peer source, ChangeRange damaged, ChangeRange remaining, List<StoredChange> changes) {
    context
        .transfers()
        .fetchChanges(
            source,
            replica.getShard(),
            remaining,
            page -> {
              if (closed || page == null) {
                repairing = false;
                nextAttemptNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
                return;
              }
              changes.addAll(page.changes());
              if (page.last()) {
                LOGGER.info(
                    "Repairing changeCount={} of shard={} from {}",
                    changes.size(),
                    replica.getShard(),
                    source);
                replica.getStorage().repairRange(damaged, changes);
                repairing = false;
              } else {
                fetchChanges(
                    source, damaged, remaining.resumeAfter(changes.getLast().getKey()), changes);
              }
            });
  }
}
