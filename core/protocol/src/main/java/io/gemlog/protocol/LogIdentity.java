package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Tells a log from a later one with its name, and from one in a history that replaced its own. See
 * journal/log-identity.md.
 *
 * @param maxCreatedAfter a log with a higher {@link LogState#createdAfter} is a successor
 * @param branchId the branch of the shard's history in which the log was seen, or {@link
 *     #ANY_BRANCH}
 */
public record LogIdentity(long maxCreatedAfter, long branchId) {
  public static final long ANY_CREATED_AFTER = Long.MAX_VALUE;
  public static final long ANY_BRANCH = -1;
  public static final LogIdentity ANY = new LogIdentity(ANY_CREATED_AFTER, ANY_BRANCH);

  /** Returns the identity of the log that has {@code createdAfter}, in any branch. */
  public static LogIdentity ofCreatedAfter(long createdAfter) {
    return new LogIdentity(createdAfter, ANY_BRANCH);
  }

  /** Returns whether {@code state} of the log's name follows a delete of the log. */
  public boolean isDeletedIn(LogState state) {
    return state.createdAfter() > maxCreatedAfter;
  }

  public boolean matchesBranch(long currentBranchId) {
    return branchId == ANY_BRANCH || branchId == currentBranchId;
  }

  /** Throws {@link IllegalArgumentException} if a component is out of range. */
  public void validate() {
    if (maxCreatedAfter < 0 || branchId < ANY_BRANCH || branchId == Long.MAX_VALUE) {
      throw new IllegalArgumentException(this + " is out of range");
    }
  }

  public void writeTo(ByteWriter writer) {
    if (writer.getVersion() >= 3) {
      boolean restricts = !equals(ANY);
      writer.writeBoolean(restricts);
      if (restricts) {
        writer.writeVarLong(maxCreatedAfter).writeVarLong(branchId + 1);
      }
    }
  }

  public static LogIdentity readFrom(ByteReader reader) {
    return reader.getVersion() >= 3 && reader.readBoolean()
        ? new LogIdentity(reader.readVarLong(), reader.readVarLong() - 1)
        : ANY;
  }
}
