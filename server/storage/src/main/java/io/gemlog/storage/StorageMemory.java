package io.gemlog.storage;

import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import java.util.function.BooleanSupplier;

/**
 * What all replicas of a server hold, whatever their roles. The storage charges these accounts but
 * refuses nothing: a caller tests for capacity before it adds a record or a page.
 *
 * @param writes uncommitted records, unflushed memtables, and the records of unsaved checkpoints
 * @param sessions the committed {@link ClientSessions}
 * @param flushPending whether a flush is about to release some of {@code writes}
 */
public record StorageMemory(
    MemoryAccount writes, MemoryAccount sessions, BooleanSupplier flushPending) {
  public StorageMemory(Settings settings, BooleanSupplier flushPending) {
    this(
        new MemoryAccount(settings, StorageSettings.MAX_UNFLUSHED_BYTES),
        new MemoryAccount("client sessions", MemoryShare.SESSIONS.getBytes(settings)),
        flushPending);
  }

  /**
   * Returns whether {@code bytes} of committed changes may be added. Only a flush is worth waiting
   * for: a removed replica or witness releases its uncommitted records only after a transfer.
   */
  public boolean admitsTransfer(long bytes) {
    return writes.hasCapacity(bytes) || !flushPending.getAsBoolean();
  }
}
