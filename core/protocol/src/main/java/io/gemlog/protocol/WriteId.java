package io.gemlog.protocol;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Identifies one attempt of a call that its writer may repeat through any gateway. A writer makes
 * one call at a time, and draws the numbers of all calls and attempts from one rising counter. The
 * primary completes a call at most once, and refuses an attempt after it has recorded a higher one.
 * See journal/write-ids.md.
 *
 * @param attemptNumber if it is above {@code callNumber}, an earlier attempt is unanswered, and a
 *     write with {@link Role#RESOLUTION} must come first
 * @param createdMillis the writer's estimate of the cluster's clock. It is equal in all attempts of
 *     a call, and not below that of an unanswered attempt of an earlier call
 */
public record WriteId(
    long writerId, long callNumber, long attemptNumber, long createdMillis, Role role) {
  /** What a write does for its call. */
  public enum Role {
    /** It completes the call if it is applied. */
    COMPLETION,
    /** It prepares the completion, as a page of a fork does. */
    PREPARATION,
    /**
     * It changes no log, and excludes all lower attempts. It counts as applied, with the result of
     * the completion, if one of them has completed the call.
     */
    RESOLUTION
  }

  private static final Role[] ROLES = Role.values();

  public WriteId withRole(Role newRole) {
    return new WriteId(writerId, callNumber, attemptNumber, createdMillis, newRole);
  }

  public WriteId withCreatedMillis(long newMillis) {
    return new WriteId(writerId, callNumber, attemptNumber, newMillis, role);
  }

  /** Throws {@link IllegalArgumentException} if the numbers are out of range. */
  public void validate() {
    checkArgument(
        callNumber >= 1 && attemptNumber >= callNumber,
        "callNumber=%d of the write id is not from 1 to attemptNumber=%d",
        callNumber,
        attemptNumber);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(writerId).writeVarLong(callNumber).writeVarLong(attemptNumber);
    writer.writeLong(createdMillis).writeEnum(role);
  }

  public static WriteId readFrom(ByteReader reader) {
    return new WriteId(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readEnum(ROLES));
  }
}
