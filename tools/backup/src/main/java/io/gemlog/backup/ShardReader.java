package io.gemlog.backup;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the logs of one shard of a snapshot, in {@link LogName} order. Not thread-safe. */
final class ShardReader implements Closeable {
  private final FrameReader index;
  private final FrameReader data;
  private long remainingLogCount;

  ShardReader(BackupDirectory directory, Snapshot snapshot, int shard) throws IOException {
    index = new FrameReader(directory.getIndexFile(snapshot, shard));
    try {
      data = new FrameReader(directory.getDataFile(shard));
    } catch (IOException e) {
      index.close();
      throw e;
    }
    remainingLogCount = snapshot.shards().get(shard).logCount();
  }

  /** Returns the next log, or null after the last. */
  @Nullable LogImage readLog() throws IOException {
    if (remainingLogCount == 0) {
      return null;
    }
    remainingLogCount--;
    return index.readFrame(LogImage::readFrom);
  }

  /** Passes the retained entries of {@code log} in nonempty pages, or throws if one is missing. */
  void readEntries(LogImage log, Consumer<List<Entry>> consumer) throws IOException {
    long firstEntryNumber = log.state().firstEntryNumber();
    long nextEntryNumber = firstEntryNumber;
    for (LogImage.Extent extent : log.extents()) {
      if (extent.isGap()) {
        nextEntryNumber = extent.lastEntryNumber() + 1;
        continue;
      }
      data.seek(extent.offset());
      while (nextEntryNumber <= extent.lastEntryNumber()) {
        EntryPage page = data.readFrame(EntryPage::readFrom);
        List<Entry> entries =
            page.entries().stream().filter(entry -> entry.number() >= firstEntryNumber).toList();
        for (Entry entry : entries) {
          if (!page.name().equals(log.name()) || entry.number() != nextEntryNumber) {
            throw createMissingEntryError(log, nextEntryNumber);
          }
          nextEntryNumber++;
        }
        if (!entries.isEmpty()) {
          consumer.accept(entries);
        }
      }
    }
    if (nextEntryNumber != log.state().lastEntryNumber() + 1) {
      throw createMissingEntryError(log, nextEntryNumber);
    }
  }

  /** Returns the last entry of {@code log}, or null if it retains none or has lost that one. */
  @Nullable Entry readLastEntry(LogImage log) throws IOException {
    if (log.extents().isEmpty() || log.extents().getLast().isGap()) {
      return null;
    }
    long lastEntryNumber = log.state().lastEntryNumber();
    data.seek(log.extents().getLast().offset());
    while (true) {
      EntryPage page = data.readFrame(EntryPage::readFrom);
      if (!page.name().equals(log.name()) || page.entries().isEmpty()) {
        throw createMissingEntryError(log, lastEntryNumber);
      }
      if (page.entries().getLast().number() == lastEntryNumber) {
        return page.entries().getLast();
      }
    }
  }

  /** Returns the bytes of one of the snapshots of {@code log}, or throws if they are missing. */
  byte[] readSnapshot(LogImage log, LogImage.StoredSnapshot snapshot) throws IOException {
    data.seek(snapshot.offset());
    EntryPage page = data.readFrame(EntryPage::readFrom);
    byte[] bytes = page.entries().size() == 1 ? page.entries().getFirst().data() : null;
    if (bytes == null
        || !page.name().equals(log.name())
        || SnapshotInfo.computeChecksum(bytes, 0, bytes.length) != snapshot.info().checksum()) {
      throw data.createDamageError(
          "the %s of log=%s is missing".formatted(snapshot.info().getId(), log.name()));
    }
    return bytes;
  }

  private IOException createMissingEntryError(LogImage log, long entryNumber) {
    return data.createDamageError(
        "entryNumber=%d of log=%s is missing".formatted(entryNumber, log.name()));
  }

  @Override
  public void close() throws IOException {
    try (index) {
      data.close();
    }
  }
}
