package io.gemlog.replication.recovery;

import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.peer.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a salvaged shard from its primary, and discards the result. A replica that predates the
 * seal starts over only after that, since it may have the only intact copy of a block that the
 * primary has not yet found damaged. Owned by the loop.
 */
public final class SealCheck {
  private final ReplicationContext context;
  private final Replica replica;

  /** Null once the whole shard has been read. */
  private @Nullable ChangeRange remaining;

  private boolean fetching;

  public SealCheck(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    long sealSequence = replica.getConfiguration().recoveries().getSeal().sequence();
    this.remaining = sealSequence == 0 ? null : new ChangeRange(0, sealSequence, null, null);
  }

  /** Returns whether the check has passed, and otherwise continues it. */
  public boolean tryComplete() {
    ChangeRange range = remaining;
    Peer primary = context.peers().findPeer(replica.getConfiguration().getPrimary());
    if (range != null && primary != null && !fetching) {
      fetching = true;
      context
          .transfers()
          .fetchChanges(primary, replica.getShard(), range, page -> onPage(range, page));
    }
    return range == null;
  }

  private void onPage(ChangeRange range, @Nullable ChangePage page) {
    fetching = false;
    if (page != null) {
      remaining = page.last() ? null : range.resumeAfter(page.changes().getLast().getKey());
      tryComplete();
    }
  }
}
