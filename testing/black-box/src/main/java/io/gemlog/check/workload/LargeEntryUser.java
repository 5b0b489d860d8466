package io.gemlog.check.workload;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries of up to 1 MiB to one log after another, on one thread. A full log is kept through
 * the next few faults, then read and deleted, which bounds the use of the disks and of each read.
 */
final class LargeEntryUser {
  /** About 18 MB. The last action can add 65 entries. */
  private static final int ENTRIES_PER_LOG = 100;

  private static final int MAX_LOG_COUNT = 6;

  private record LargeLog(
      String name,
      LogUser javaUser,
      @Nullable HttpUser httpUser,
      @Nullable RecordingSubscriber eventSubscriber) {
    boolean isFull() {
      long httpEntryCount = httpUser == null ? 0 : httpUser.getSentEntryCount();
      return javaUser.getSentEntryCount() + httpEntryCount >= ENTRIES_PER_LOG;
    }
  }

  private final RecordingClient client;
  private final @Nullable HttpTransport http;
  private final String prefix;
  private final RandomGenerator.SplittableGenerator random;
  private final Queue<LargeLog> fullLogs = new ArrayDeque<>();
  private int createdLogCount;
  private LargeLog currentLog;

  /** Without {@code http}, only the Java client is used. */
  LargeEntryUser(
      RecordingClient client,
      @Nullable HttpTransport http,
      String prefix,
      RandomGenerator.SplittableGenerator random) {
    this.client = client;
    this.http = http;
    this.prefix = prefix;
    this.random = random;
    this.currentLog = createLog();
  }

  void performAction() {
    if (!currentLog.isFull()) {
      currentLog.javaUser().performAction(Profile.CONTENDER.pickAction(random));
      HttpUser httpUser = currentLog.httpUser();
      if (httpUser != null) {
        httpUser.readAndAppend();
      }
    } else if (fullLogs.size() + 1 < MAX_LOG_COUNT || deleteOldestLog()) {
      fullLogs.add(currentLog);
      currentLog = createLog();
    }
  }

  private LargeLog createLog() {
    String name = prefix + ++createdLogCount;
    LogUser javaUser = new LogUser(client, name, EntrySizes.MIXED, random);
    javaUser.performAction(LogUser.Action.SUBSCRIBE);
    if (http == null) {
      return new LargeLog(name, javaUser, null, null);
    }
    return new LargeLog(
        name,
        javaUser,
        new HttpUser(http, client.recorder(), name, EntrySizes.MIXED, random),
        EventStreamReader.followLog(http, client.recorder(), name, random.split()));
  }

  /** Returns whether it is gone. It must be read first, since the delete hides any loss. */
  private boolean deleteOldestLog() {
    LargeLog oldest = fullLogs.element();
    RecordingSubscriber eventSubscriber = oldest.eventSubscriber();
    if (eventSubscriber != null) {
      eventSubscriber.cancelSubscription();
    }
    return client.readWholeLog(oldest.name())
        && client.deleteLog(oldest.name())
        && fullLogs.remove(oldest);
  }
}
