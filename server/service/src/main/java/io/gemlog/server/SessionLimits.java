package io.gemlog.server;

import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Change;
import io.gemlog.replication.Primary;
import io.gemlog.storage.ClientSessions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the client sessions of a primary, in memory and in time. Owned by the loop. */
final class SessionLimits {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLimits.class);

  /**
   * Sessions dated far in the future hardly expire. A client needs one after it has lost a write at
   * a server whose clock was ahead.
   */
  private static final int MAX_FUTURE_SESSIONS = 1024;

  private final ShardServices services;
  private final Primary primary;
  private final ClientSessions pendingSessions;
  private final SessionClock sessionClock;
  private long nextSessionExpiryNanos;

  SessionLimits(ShardServices services, Primary primary, ClientSessions pendingSessions) {
    this.services = services;
    this.primary = primary;
    this.pendingSessions = pendingSessions;
    this.sessionClock =
        new SessionClock(
            services.clock, services.loop.getNanoTime(), pendingSessions.getHorizonMillis());
  }

  @Nullable String findSessionOverload(long clientId, Write write) {
    return services.admission.findSessionOverload(
        pendingSessions.getSizeBytes(),
        pendingSessions.getGrowthBytes(clientId, write.oldestRetainedId()));
  }

  /** Write ids may fill only half of the memory, so that they never lock out a client. */
  @Nullable String findWriterOverload(WriteId id) {
    long sizeBytes = pendingSessions.getSizeBytes();
    long growthBytes = pendingSessions.getGrowthBytes(id.writerId(), id.attemptNumber());
    return growthBytes <= 0
        ? null
        : services.admission.findSessionOverload(sizeBytes, sizeBytes + growthBytes);
  }

  /** Returns the time against which the dates of writes are compared. */
  long getClockMillis() {
    return sessionClock.getMillis();
  }

  /** Refuses a write whose creation time is outside the deduplication horizon. */
  @Nullable Refusal findExpiredRefusal(long clientId, Write write) {
    long requestId = write.requestId();
    long horizonMillis = pendingSessions.getHorizonMillis();
    long acceptedMillis = sessionClock.getMillis();

    if (write.createdMillis() < horizonMillis
        || (write.createdMillis() > getFutureMillis() && !admitsFutureSession(clientId))) {
      return new Refusal(
          requestId,
          RefusalCode.EXPIRED,
          acceptedMillis,
          "createdMillis=" + write.createdMillis() + " is outside the deduplication horizon");
    }
    return null;
  }

  /** Returns whether the session of {@code clientId} may have a date far in the future. */
  boolean admitsFutureSession(long clientId) {
    return pendingSessions.countOtherSessionsAfter(clientId, getFutureMillis())
        < MAX_FUTURE_SESSIONS;
  }

  private long getFutureMillis() {
    return sessionClock.getMillis() + services.settings.deduplicationHorizonMillis();
  }

  void advanceClock(long nowNanos) {
    sessionClock.advanceTime(nowNanos, pendingSessions.getHorizonMillis());
  }

  /**
   * Raises the horizon once per half of its length, if that drops a session. An idle shard writes
   * nothing.
   */
  void expireSessions(long nowNanos) {
    advanceClock(nowNanos);
    if (nowNanos >= nextSessionExpiryNanos) {
      long lifetimeMillis = services.settings.deduplicationHorizonMillis();
      nextSessionExpiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis / 2);
      long horizonMillis = sessionClock.getMillis() - lifetimeMillis;
      if (pendingSessions.hasSessionBefore(horizonMillis)) {
        LOGGER.debug(
            "Expiring the sessions of shard={} before horizonMillis={}",
            primary.getConfiguration().shard(),
            horizonMillis);
        pendingSessions.applyRecord(
            primary.appendRecord(null, new Change.SessionExpiry(horizonMillis)));
      }
    }
  }
}
