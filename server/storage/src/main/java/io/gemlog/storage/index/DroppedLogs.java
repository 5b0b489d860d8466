package io.gemlog.storage.index;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The logs of dropped shards that one merge has met in the sections of their siblings, as removals
 * from the shared index. An index holds no names, so only a merge can tell them from the others.
 * Owned by the merge's worker, and then by the loop.
 */
public final class DroppedLogs {
  private final NameHasher hasher;
  private final SortedMap<Long, ByteWriter> removalsByReplicaId = new TreeMap<>();
  private @Nullable LogName lastName;
  private long lastReplicaId;

  DroppedLogs(NameHasher hasher) {
    this.hasher = hasher;
  }

  public void addLog(long replicaId, LogName name) {
    if (replicaId != lastReplicaId || !name.equals(lastName)) {
      lastReplicaId = replicaId;
      lastName = name;
      IndexUpdate.of(hasher.computeFingerprint(name), 0, LogState.NEVER_WRITTEN, false, false)
          .writeTo(removalsByReplicaId.computeIfAbsent(replicaId, _ -> new ByteWriter(1 << 10)));
    }
  }

  SortedMap<Long, ByteWriter> getRemovalsByReplicaId() {
    return removalsByReplicaId;
  }

  /** Returns null if there is no removal. A failure leaves no file. */
  public @Nullable IndexFile writeIndexFile(DataDirectory directory) throws IOException {
    if (removalsByReplicaId.isEmpty()) {
      return null;
    }
    IndexFile.Builder builder = new IndexFile.Builder(directory);
    try {
      for (Map.Entry<Long, ByteWriter> section : removalsByReplicaId.entrySet()) {
        ByteWriter removals = section.getValue();
        builder.getSectionWriter().writeRawBytes(removals.getArray(), 0, removals.getSize());
        builder.finishSection(section.getKey(), /* logCount= */ 0);
      }
      return builder.finishFile();
    } catch (IOException e) {
      directory.rethrowUnlessFull(e);
      directory.deleteFile(builder.getName());
      throw e;
    }
  }
}
