package io.gemlog.backup;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.tenant.TenantRule;
import java.util.List;

/**
 * The manifest of one completed export.
 *
 * @param number counts the exports to a directory, from 1
 * @param bootstrapId that of the exported cluster, or 0 if the manifest is older than version 4
 * @param shards by the number of each initial shard in the exported cluster, with its descendants
 * @param rules the revocations and quotas
 * @param marks how far the export has read each current shard, or none before version 4
 */
public record Snapshot(
    int number,
    String clusterId,
    long bootstrapId,
    List<Shard> shards,
    List<TenantRule> rules,
    List<HistoryMark> marks) {
  /**
   * Version 2 added {@link Shard#unusedLastEntryNumber}, 3 the rules and {@link
   * LogState#createdAfter}, and 4 the bootstrap id and the marks.
   */
  private static final int FORMAT_VERSION = 4;

  /**
   * The files of one shard.
   *
   * @param logCount the number of frames in the index file
   * @param dataBytes the length of the data file after this export
   * @param unusedLastEntryNumber the last entry number of the names that the index lacks
   */
  public record Shard(long logCount, long dataBytes, long unusedLastEntryNumber) {
    static final Shard EMPTY = new Shard(0, 0, 0);
  }

  /**
   * Returns whether a cluster with this {@link #clusterId} was bootstrapped again since the export.
   */
  boolean predatesBootstrap(long currentBootstrapId) {
    return bootstrapId != 0 && bootstrapId != currentBootstrapId;
  }

  /** Returns the number of logs, deleted ones included. */
  public long countLogs() {
    return shards.stream().mapToLong(Shard::logCount).sum();
  }

  /**
   * Returns {@code log} as a restore writes it. A sealed shard reports the stored state of a
   * deleted name, which may also be that of a lost log.
   */
  LogImage applyLoss(LogImage log) {
    long number = shards.get(log.name().getRangeIndex(shards.size())).unusedLastEntryNumber();
    return log.state().exists() || log.state().lastEntryNumber() >= number
        ? log
        : new LogImage(log.name(), log.state().toDeletedAfterLoss(number), List.of());
  }

  void writeTo(ByteWriter writer) {

    writer
        .writeInt(FORMAT_VERSION)
        .writeVarLong(number)
        .writeString(clusterId)
        .writeLong(bootstrapId);
    writer.writeList(
        shards,
        (shard, output) -> {
          output.writeVarLong(shard.logCount()).writeVarLong(shard.dataBytes());
          output.writeVarLong(shard.unusedLastEntryNumber());
        });
    writer.writeList(rules, TenantRule::writeTo).writeList(marks, HistoryMark::writeTo);
  }

  static Snapshot readFrom(ByteReader reader) {
    int version = reader.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "it has formatVersion=%d, expected 1 to %d".formatted(version, FORMAT_VERSION));
    }
    return new Snapshot(
        reader.readVarInt(),
        reader.readString(),
        version >= 4 ? reader.readLong() : 0,
        reader.readList(
            input ->
                new Shard(
                    input.readVarLong(),
                    input.readVarLong(),
                    version == 1 ? 0 : input.readVarLong())),
        version >= 3 ? reader.readList(TenantRule::readFrom) : List.of(),
        version >= 4 ? reader.readList(HistoryMark::readFrom) : List.of());
  }
}
