package io.gemlog.server.producer;

import io.gemlog.protocol.producer.Producer;
import java.util.ArrayList;
import java.util.List;

/**
 * The epochs of a log's evicted producers: a hash table in its properties, with 1,024 buckets that
 * each keep their last 64 elements. An element takes about 14 bytes.
 */
final class EpochFences {
  private static final String BUCKET_PREFIX = "fences/";
  private static final int BUCKET_COUNT = 1024;
  private static final int BUCKET_LENGTH = 64;

  /** An element is this many base64 characters of a digest, followed by the epoch. */
  private static final int FINGERPRINT_LENGTH = 10;

  private static final String SEPARATOR = ",";

  private EpochFences() {}

  /** Returns the epoch at which the producer with {@code key} was evicted, or 0. */
  static long getEpoch(PropertyEditor properties, String key) {
    String digest = Producer.computeDigest("", key);
    for (String element : readBucket(properties, digest)) {
      if (hasFingerprint(element, digest)) {
        long[] fields = ProducerState.parseFields(element.substring(FINGERPRINT_LENGTH));
        return fields.length == 1 ? fields[0] : 0;
      }
    }
    return 0;
  }

  static void addFence(PropertyEditor properties, String key, long epoch) {
    if (epoch == 0) {
      return; // No epoch is lower.
    }
    String digest = Producer.computeDigest("", key);
    List<String> elements = readBucket(properties, digest);
    elements.removeIf(element -> element.isEmpty() || hasFingerprint(element, digest));
    elements.add(digest.substring(0, FINGERPRINT_LENGTH) + epoch);
    List<String> retained =
        elements.subList(Math.max(0, elements.size() - BUCKET_LENGTH), elements.size());
    properties.putValue(getBucketKey(digest), String.join(SEPARATOR, retained));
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
