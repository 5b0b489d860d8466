package io.gemlog.http.stream.read;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.ReaderLimit;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.transport.Authorization;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.http.transport.SlicedSet;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.security.TokenVerifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tail that each live reader of one event loop can share, and ends the readers whose
 * token is revoked or whose log this server does not reach. Owned by that loop.
 */
public final class LiveReaders {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int CHECKS_PER_PROBE_ROUND = 10;

  final GemlogClient client;
  final GemlogClient probeClient;
  final EventLoop loop;
  final ReaderLimit limit;
  final PageMemory memory;

  /** A reader behind a log's tail starts another, and they merge when their positions meet. */
  private final Map<String, List<LogTail>> tailsByLog = new HashMap<>();

  private final SequencedSet<LiveReader> openReaders = new LinkedHashSet<>();
  private final SlicedSet<LogTail> tails = new SlicedSet<>(CHECKS_PER_PROBE_ROUND);

  /** The verifier that has accepted the tokens of all open readers, or null. */
  private @Nullable TokenVerifier lastVerifier;

  public LiveReaders(GemlogClient client, EventLoop loop, ReaderLimit limit, PageMemory memory) {
    this.client = client;
    this.probeClient = client.withTimeout(TailProbe.TIMEOUT);
    this.loop = loop;
    this.limit = limit;
    this.memory = memory;
    loop.execute(() -> loop.scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::checkReaders));
  }

  void addReader(LiveReader reader) {
    openReaders.add(reader);
    if (reader.exchange.getAuthorization().isRevoked()) {
      lastVerifier = null;
    }
  }

  void removeReader(LiveReader reader) {
    openReaders.remove(reader);
  }

  private void checkReaders() {
    long nowNanos = loop.getNanoTime();
    tails.copyNextSlice().forEach(tail -> tail.probeIfSilent(nowNanos));
    checkTokens();
  }

  /** Ends the readers whose token is revoked, or all of them if the server cannot tell. */
  void checkTokens() {
    if (openReaders.isEmpty()) {
      return;
    }
    Authorization authorization = openReaders.getFirst().exchange.getAuthorization();
    if (authorization.isUnconfirmed()) {
      List.copyOf(openReaders).forEach(LiveReader::endEarly);
      return;
    }
    TokenVerifier verifier = authorization.findCurrentVerifier();
    if (verifier != null && !verifier.equals(lastVerifier)) {
      lastVerifier = verifier;
      endRevokedReaders();
    }
  }

  private void endRevokedReaders() {
    openReaders.stream()
        .filter(reader -> reader.exchange.getAuthorization().isRevoked())
        .toList()
        .forEach(LiveReader::endEarly);
  }

  /** Returns a tail that will deliver every entry after {@code position}. */
  LogTail getTail(String log, WriteCondition condition, ContentType contentType, long position) {
    LogTail tail = findTail(log, candidate -> candidate.canServe(condition, position));
    if (tail == null) {
      tail = new LogTail(this, log, condition, contentType, position);
      tailsByLog.computeIfAbsent(log, _ -> new ArrayList<>(1)).add(tail);
      tails.addElement(tail);
      tail.start();
    }
    return tail;
  }

  /** Returns the oldest tail of {@code log} that passes {@code filter}, or null. */
  @Nullable LogTail findTail(String log, Predicate<LogTail> filter) {
    for (LogTail tail : tailsByLog.getOrDefault(log, List.of())) {
      if (filter.test(tail)) {
        return tail;
      }
    }
    return null;
  }

  void removeTail(String log, LogTail tail) {
    tails.removeElement(tail);
    List<LogTail> logTails = tailsByLog.get(log);
    if (logTails != null && logTails.remove(tail) && logTails.isEmpty()) {
      tailsByLog.remove(log);
    }
  }
}
