package io.gemlog.protocol.shard;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Selects the stored changes of a shard with a sequence in {@code (afterSequence, throughSequence]}
 * and a key in {@code (afterKey, throughKey]}. A null key leaves that end unbounded.
 */
public record ChangeRange(
    long afterSequence,
    long throughSequence,
    @Nullable ChangeKey afterKey,
    @Nullable ChangeKey throughKey) {

  /** Returns the part of this range that follows {@code key}. */
  public ChangeRange resumeAfter(ChangeKey key) {
    return new ChangeRange(afterSequence, throughSequence, key, throughKey);
  }

  /** Returns the part of this range with a sequence in {@code (after, through]}. */
  public ChangeRange limitToSequences(long after, long through) {
    return new ChangeRange(
        Math.max(afterSequence, after), Math.min(throughSequence, through), afterKey, throughKey);
  }

  public boolean containsKey(ChangeKey key) {
    return key.sequence() > afterSequence
        && key.sequence() <= throughSequence
        && (afterKey == null || key.compareTo(afterKey) > 0)
        && (throughKey == null || key.compareTo(throughKey) <= 0);
  }

  /** Returns whether this range may have a change of the log {@code name}. */
  public boolean includesName(LogName name) {
    return (afterKey == null || name.compareTo(afterKey.name()) >= 0)
        && (throughKey == null || name.compareTo(throughKey.name()) <= 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(afterSequence).writeVarLong(throughSequence);
    writer
        .writeNullable(afterKey, ChangeKey::writeTo)
        .writeNullable(throughKey, ChangeKey::writeTo);
  }

  public static ChangeRange readFrom(ByteReader reader) {
    return new ChangeRange(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readNullable(ChangeKey::readFrom),
        reader.readNullable(ChangeKey::readFrom));
  }
}
