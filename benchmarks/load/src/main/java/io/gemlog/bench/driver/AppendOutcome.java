package io.gemlog.bench.driver;

/**
 * How an append ended.
 *
 * @param lastEntryNumber the new entry's number or, after a conflict, the log's last
 * @param copyCount the copies that held the entry when it was acknowledged
 * @param message the reason for a rejection or an unknown outcome
 */
public record AppendOutcome(Status status, long lastEntryNumber, int copyCount, String message) {
  /** Only an acknowledged append, and perhaps an unknown one, has taken effect. */
  public enum Status {
    ACKNOWLEDGED,
    CONFLICT,
    REJECTED,
    UNKNOWN
  }

  public static AppendOutcome ofAcknowledgment(long entryNumber, int copyCount) {
    return new AppendOutcome(Status.ACKNOWLEDGED, entryNumber, copyCount, "");
  }

  public static AppendOutcome ofConflict(long lastEntryNumber) {
    return new AppendOutcome(Status.CONFLICT, lastEntryNumber, 0, "");
  }

  public static AppendOutcome ofRejection(String message) {
    return new AppendOutcome(Status.REJECTED, 0, 0, message);
  }

  public static AppendOutcome ofUnknown(String message) {
    return new AppendOutcome(Status.UNKNOWN, 0, 0, message);
  }
}
