package io.gemlog.replication.witness;

import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/** Receives a nonempty page of a segment. {@link #onUnavailable} reports a temporary failure. */
public interface SegmentCallback extends ShardStorage.Callback<List<ShardRecord>> {
  /** The holder no longer has the segment, or found it damaged. */
  void onUnreadable();
}
