package io.gemlog.server.producer;

import io.gemlog.protocol.producer.Producer;
import java.util.ArrayList;
import java.util.List;

/**
 * The epochs of a log's evicted producers: a hash table in its properties, with 1,024 buckets. An
 * element leaves by its age alone, so chosen ids cannot displace it. It takes about 18 bytes.
 */
final class EpochFences {
  private static final String BUCKET_PREFIX = "fences/";
  private static final int BUCKET_COUNT = 1024;
  private static final int BUCKET_LENGTH = 64;

  /** Precedes the digest of a producer whose bucket was full. Random ids need none in practice. */
  private static final String OVERFLOW_PREFIX = "fence/";

  private static final String COUNT_KEY = "evictions";
  private static final int EVICTIONS_PER_GENERATION = 1024;
  private static final int MAX_AGE_GENERATIONS = 30;

  /**
   * An element is this many base64 characters of a digest, the epoch, and a colon with its
   * generation. Releases before 0.4.0 stored no generation, which counts as 0.
   */
  private static final int FINGERPRINT_LENGTH = 10;

  private static final String SEPARATOR = ",";

  private EpochFences() {}

  /** Returns the epoch at which the producer with {@code key} was evicted, or 0. */
  static long getEpoch(PropertyEditor properties, String key) {
    String digest = Producer.computeDigest("", key);
    for (String element : readBucket(properties, digest)) {
      if (hasFingerprint(element, digest)) {
        return getField(element, 0);
      }
    }
    return properties.getNumber(OVERFLOW_PREFIX + digest);
  }

  static void addFence(PropertyEditor properties, String key, long epoch) {
    if (epoch == 0) {
      return; // No epoch is lower.
    }
    long evictionCount = properties.getNumber(COUNT_KEY) + 1;
    properties.putValue(COUNT_KEY, Long.toString(evictionCount));
    long generation = evictionCount / EVICTIONS_PER_GENERATION;
    String digest = Producer.computeDigest("", key);
    List<String> elements = readBucket(properties, digest);
    elements.removeIf(
        element ->
            element.length() <= FINGERPRINT_LENGTH
                || hasFingerprint(element, digest)
                || getField(element, 1) < generation - MAX_AGE_GENERATIONS);
    // A table of an earlier release may be full, and its elements have no known age.
    if (elements.size() < BUCKET_LENGTH + countUndated(elements)) {
      elements.add(digest.substring(0, FINGERPRINT_LENGTH) + epoch + ":" + generation);
      properties.removeKey(OVERFLOW_PREFIX + digest);
    } else {
      properties.putValue(OVERFLOW_PREFIX + digest, Long.toString(epoch));
    }
    properties.putValue(getBucketKey(digest), String.join(SEPARATOR, elements));
  }

  private static long countUndated(List<String> elements) {
    return elements.stream().filter(element -> element.indexOf(':') < 0).count();
  }

  private static long getField(String element, int index) {
    long[] fields = ProducerState.parseFields(element.substring(FINGERPRINT_LENGTH));
    return index < fields.length ? fields[index] : 0;
  }

  private static List<String> readBucket(PropertyEditor properties, String digest) {
    return new ArrayList<>(List.of(properties.getValue(getBucketKey(digest)).split(SEPARATOR, -1)));
  }

  private static boolean hasFingerprint(String element, String digest) {
    return element.regionMatches(0, digest, 0, FINGERPRINT_LENGTH);
  }

  private static String getBucketKey(String digest) {
    return BUCKET_PREFIX + Math.floorMod(digest.hashCode(), BUCKET_COUNT);
  }
}
