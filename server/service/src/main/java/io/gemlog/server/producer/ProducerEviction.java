package io.gemlog.server.producer;

import io.gemlog.protocol.producer.Producer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the <em>registered</em> producers of a log: those whose sequence 0 had no entry.
 * Forgetting one cannot double an append, because its retry then has a sequence gap. Its epoch
 * moves to the {@link EpochFences}.
 *
 * <p>The log counts its registrations. Each registered producer has a key in a queue, which sorts
 * by that count at the producer's last append. See journal/producers-at-the-primary.md.
 */
final class ProducerEviction {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerEviction.class);

  /** A producer is evicted once this many others have registered since its last append. */
  static final int MAX_IDLE_REGISTRATIONS = 4096;

  /** More than one, so that the queue shrinks after many producers were in use at once. */
  private static final int EVICTIONS_PER_REGISTRATION = 2;

  private static final String COUNT_KEY = "registrations";

  /** Precedes the last use, in {@link #USE_DIGITS} hexadecimal digits, and a producer's key. */
  private static final String QUEUE_PREFIX = "idle/";

  private static final int USE_DIGITS = 10;

  /** Precedes the key of a producer that registered under release 0.2.0. */
  private static final String FORMAT_2_PREFIX = "registered/";

  private ProducerEviction() {}

  /**
   * Moves a producer that appends to the end of the queue, and returns its {@link
   * ProducerState#lastUse}.
   *
   * @param previous its state under its own key
   * @param empty whether the append has no entry and leaves the log open
   */
  static long recordUse(
      PropertyEditor properties,
      Producer producer,
      @Nullable ProducerState previous,
      boolean empty) {
    String key = producer.key();
    long previousUse = previous == null ? 0 : previous.lastUse();
    boolean wasRegistered =
        previousUse > 0 || (previous != null && properties.removeKey(FORMAT_2_PREFIX + key));
    long use = 0;
    if (producer.sequence() == 0 ? empty : wasRegistered) {
      use = properties.getNumber(COUNT_KEY);
      if (!wasRegistered || use == 0) {
        properties.putValue(COUNT_KEY, Long.toString(++use));
        evictIdleProducers(properties, use - MAX_IDLE_REGISTRATIONS);
      }
    }
    if (use != previousUse) {
      properties.removeKey(getQueueKey(previousUse, key));
      if (use > 0) {
        properties.putValue(getQueueKey(use, key), "1");
      }
    }
    return use;
  }

  private static void evictIdleProducers(PropertyEditor properties, long maxUse) {
    if (maxUse < 0) {
      return;
    }
    String endKey = getQueueKey(maxUse + 1, "");
    int prefixLength = endKey.length();
    for (String queueKey :
        properties.getStored().listKeys(QUEUE_PREFIX, EVICTIONS_PER_REGISTRATION)) {
      if (queueKey.compareTo(endKey) < 0) {
        properties.removeKey(queueKey);
        evictProducer(properties, queueKey.substring(Math.min(prefixLength, queueKey.length())));
      }
    }
    for (String queueKey : properties.getStored().listKeys(FORMAT_2_PREFIX + "producer", 1)) {
      properties.removeKey(queueKey);
      evictProducer(properties, queueKey.substring(FORMAT_2_PREFIX.length()));
    }
  }

  private static void evictProducer(PropertyEditor properties, String key) {
    ProducerState state = ProducerState.findState(properties.getStored(), key);
    if (state != null) {
      LOGGER.debug("Evicting the producer with key={}", key);
      EpochFences.addFence(properties, key, state.epoch());
      properties.removeKey(key);
      properties.removeKey(ProducerState.FORMAT_2_RANGE_PREFIX + key);
      properties.removeKey(OrderRules.ANNOUNCEMENT_PREFIX + key);
    }
  }

  private static String getQueueKey(long use, String key) {
    return QUEUE_PREFIX + HexFormat.of().toHexDigits(use, USE_DIGITS) + key;
  }
}
