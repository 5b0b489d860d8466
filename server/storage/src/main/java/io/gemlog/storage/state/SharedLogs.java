package io.gemlog.storage.state;

import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.memtable.ChangeBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state that the {@link ShardLogs} of one replica id have in common, besides their
 * index. A split adds an owner instead of dividing anything. Owned by the loop.
 */
final class SharedLogs {
  /** Those that are not dropped. Their hash ranges are disjoint. */
  final List<ShardLogs> owners = new ArrayList<>(1);

  @Nullable ChangeBuffer newestBuffer;

  /** Continues the numbers of the changes once no buffer is left. */
  long nextChangeNumber = 1;

  /** The highest sequence in a buffer that has left memory since the start. */
  long maxEvictedSequence;

  @Nullable DeletedNames deletedNames;

  /** The rows of the absent names that uncommitted records change. A commit cannot wait. */
  final Map<NameHasher.Fingerprint, Optional<IndexUpdate>> pinnedRows = new HashMap<>();

  long chargedIndexBytes;
  int chargedDeletedLogCount;
}
