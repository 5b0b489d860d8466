package io.gemlog.storage.run;

import io.gemlog.protocol.shard.ChangeKey;
import org.jspecify.annotations.Nullable;

/**
 * A chunk is unreadable or fails a checksum. Unlike other disk errors, it does not stop the node.
 */
public final class DamagedChunkException extends Exception {
  private static final long serialVersionUID = 1;

  public final transient Chunk chunk;

  /** The last key before the damaged block or directory, or null at the start of the section. */
  private final transient @Nullable ChangeKey previousKey;

  DamagedChunkException(Chunk chunk, @Nullable ChangeKey previousKey, Exception cause) {
    super("damaged data in file=" + chunk.run().name() + ": " + cause.getMessage(), cause);
    this.chunk = chunk;
    this.previousKey = previousKey;
  }

  /** Returns whether every change from the damage on certainly follows {@code key}. */
  public boolean startsAfter(ChangeKey key) {
    return previousKey == null
        ? Long.compareUnsigned(key.name().getHash(), chunk.section().firstHash()) < 0
        : key.compareTo(previousKey) <= 0;
  }

  /** Returns a lower bound of the routing hashes of the changes from the damage on. */
  public long getMinRoutingHash() {
    return previousKey == null
        ? chunk.section().firstHash() >>> Integer.SIZE
        : previousKey.name().getRoutingHash();
  }

  public String getReason() {
    return String.valueOf(getMessage());
  }
}
