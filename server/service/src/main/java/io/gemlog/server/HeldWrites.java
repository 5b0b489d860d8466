package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.Producer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The appends to one shard that have overtaken an earlier sequence of their producer, and wait for
 * it. They have no record yet, and the later writes of their clients pass them. Owned by the loop.
 */
final class HeldWrites {
  /** Short, because a client repeats a refused write only once all its others have an answer. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The held writes take at most this part of one client's credit, so their predecessors fit. */
  private static final int CREDIT_DIVISOR = 2;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final int MAX_PAUSED_PRODUCERS = 256;

  /** No write of a producer above {@code sequence} is held before {@code endNanos}. */
  private record Pause(long sequence, long endNanos, long durationNanos) {}

  record HeldWrite(ClientSession session, Write write, long deadlineNanos) {}

  private record RequestKey(long clientId, long requestId) {}

  private record Position(LogName name, String producerKey, long epoch, long sequence) {
    static Position of(Write write, int sequenceOffset) {
      Producer producer = requireNonNull(write.order().producer());
      return new Position(
          write.name(), producer.key(), producer.epoch(), producer.sequence() + sequenceOffset);
    }

    /** A collision only costs a retry. */
    int hashProducer() {
      return Objects.hash(name, producerKey, epoch);
    }
  }

  private final ShardServices services;

  /** In the order of their deadlines. */
  private final SequencedMap<RequestKey, HeldWrite> writesByRequest = new LinkedHashMap<>();

  private final Map<Position, Set<RequestKey>> requestsByPosition = new HashMap<>();

  /**
   * By the hash of the producer, oldest first. After a timeout, a predecessor may be waiting for
   * the very connection that a held request occupies. See
   * journal/held-appends-block-connections.md.
   */
  private final SequencedMap<Integer, Pause> pausesByProducer = new LinkedHashMap<>();

  private long heldBytes;

  HeldWrites(ShardServices services) {
    this.services = services;
  }

  boolean isEmpty() {
    return writesByRequest.isEmpty();
  }

  boolean containsRequest(long clientId, long requestId) {
    return !writesByRequest.isEmpty()
        && writesByRequest.containsKey(new RequestKey(clientId, requestId));
  }

  /** Returns false if there is no room for {@code write}, or its producer has a pause. */
  boolean tryHoldWrite(ClientSession session, Write write) {
    int bytes = WriteAdmission.estimateBytes(write);
    if (isPaused(Position.of(write, 0))
        || heldBytes + bytes
            > services.admission.getCreditBytes(/* congested= */ false) / CREDIT_DIVISOR) {
      return false;
    }
    RequestKey key = new RequestKey(session.getClientId(), write.requestId());
    writesByRequest.put(
        key, new HeldWrite(session, write, services.loop.getNanoTime() + TIMEOUT_NANOS));
    requestsByPosition.computeIfAbsent(Position.of(write, 0), _ -> new LinkedHashSet<>()).add(key);
    heldBytes += bytes;
    services.admission.addWaitingBytes(session, bytes);
    return true;
  }

  /** Removes and returns the writes whose sequence directly follows that of {@code applied}. */
  List<HeldWrite> removeSuccessors(Write applied) {
    Set<RequestKey> keys =
        writesByRequest.isEmpty() || applied.order().producer() == null
            ? null
            : requestsByPosition.get(Position.of(applied, 1));
    if (keys == null) {
      return List.of();
    }
    pausesByProducer.remove(Position.of(applied, 0).hashProducer());
    return List.copyOf(keys).stream().map(this::removeWrite).toList();
  }

  private boolean isPaused(Position position) {
    Pause pause = pausesByProducer.get(position.hashProducer());
    return pause != null
        && position.sequence() > pause.sequence()
        && services.loop.getNanoTime() < pause.endNanos();
  }

  /** Starts a pause after the timeout of {@code expired}, twice as long as the previous one. */
  private void extendPause(Position expired) {
    long nowNanos = services.loop.getNanoTime();
    Pause previous = pausesByProducer.get(expired.hashProducer());
    Pause next;
    if (previous != null && nowNanos < previous.endNanos()) {
      long sequence = Math.max(previous.sequence(), expired.sequence());
      next = new Pause(sequence, previous.endNanos(), previous.durationNanos());
    } else {
      long durationNanos =
          previous == null
              ? MIN_PAUSE_NANOS
              : Math.min(2 * previous.durationNanos(), MAX_PAUSE_NANOS);
      next = new Pause(expired.sequence(), nowNanos + durationNanos, durationNanos);
    }
    pausesByProducer.putLast(expired.hashProducer(), next);
    if (pausesByProducer.size() > MAX_PAUSED_PRODUCERS) {
      pausesByProducer.pollFirstEntry();
    }
  }

  /** Removes and returns the oldest write if its deadline is at most {@code nowNanos}. */
  @Nullable HeldWrite pollExpired(long nowNanos) {
    Map.Entry<RequestKey, HeldWrite> oldest = writesByRequest.firstEntry();
    if (oldest == null || oldest.getValue().deadlineNanos() > nowNanos) {
      return null;
    }
    extendPause(Position.of(oldest.getValue().write(), 0));
    return removeWrite(oldest.getKey());
  }

  /**
   * Removes a held attempt of the same request as {@code write}, and returns whether it existed.
   */
  boolean removeEarlierAttempt(ClientSession session, Write write) {
    if (!containsRequest(session.getClientId(), write.requestId())) {
      return false;
    }
    HeldWrite held = removeWrite(new RequestKey(session.getClientId(), write.requestId()));
    if (!held.session().equals(session)) {
      // The network may have delayed the older attempt, so the client may still await this one.
      held.session().refuseWrite(write, RefusalCode.INTERRUPTED, "another attempt has replaced it");
    }
    return true;
  }

  private HeldWrite removeWrite(RequestKey key) {
    HeldWrite held = requireNonNull(writesByRequest.remove(key));
    Position position = Position.of(held.write(), 0);
    Set<RequestKey> keys = requireNonNull(requestsByPosition.get(position));
    keys.remove(key);
    if (keys.isEmpty()) {
      requestsByPosition.remove(position);
    }
    int bytes = WriteAdmission.estimateBytes(held.write());
    heldBytes -= bytes;
    services.admission.addWaitingBytes(held.session(), -bytes);
    return held;
  }
}
