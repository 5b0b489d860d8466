package io.gemlog.protocol.snapshot;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Checks;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Selects one snapshot of a log.
 *
 * @param name that of a named version, or empty for an unnamed snapshot
 * @param entryNumber the last entry that it stands for, or {@link #ANY_ENTRY_NUMBER}, which among
 *     the unnamed snapshots selects the latest
 */
public record SnapshotId(String name, long entryNumber) {
  public static final long ANY_ENTRY_NUMBER = -1;
  public static final SnapshotId LATEST = new SnapshotId("", ANY_ENTRY_NUMBER);

  public static SnapshotId ofName(String name) {
    return new SnapshotId(name, ANY_ENTRY_NUMBER);
  }

  public boolean isNamed() {
    return !name.isEmpty();
  }

  /** Throws {@link IllegalArgumentException} if a component is malformed or exceeds a limit. */
  public void validate() {
    Checks.checkWellFormed("snapshot name", name);
    Limits.checkLimit(
        "snapshot name bytes", name.getBytes(UTF_8).length, Limits.MAX_SNAPSHOT_NAME_BYTES);
    checkArgument(
        name.chars().noneMatch(Character::isISOControl),
        "snapshot name contains a control character");
    checkArgument(
        entryNumber >= ANY_ENTRY_NUMBER && entryNumber < Long.MAX_VALUE,
        "snapshot entryNumber=%d is out of range",
        entryNumber);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeVarLong(entryNumber + 1);
  }

  public static SnapshotId readFrom(ByteReader reader) {
    return new SnapshotId(reader.readString(), reader.readVarLong() - 1);
  }

  @Override
  public String toString() {
    return (isNamed() ? "snapshot name=\"" + name + "\"" : "unnamed snapshot")
        + (entryNumber == ANY_ENTRY_NUMBER ? "" : " at entryNumber=" + entryNumber);
  }
}
