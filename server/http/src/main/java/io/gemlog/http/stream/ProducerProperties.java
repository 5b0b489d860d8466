package io.gemlog.http.stream;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log properties that hold one producer's last accepted epoch and sequence. They change
 * atomically with the entries, and only a delete or a {@link ProducerEviction} removes them.
 *
 * <p>A producer with a token has a key of its subject. Until it has written that, the
 * <em>shared</em> key of its id applies, which is the only one without tokens or at feature level
 * 1.
 */
final class ProducerProperties {
  private static final String SUBJECT_PREFIX = "producer:";
  private static final String SHARED_PREFIX = "producer/";

  /** A server of version 1 evicts a producer by the time under this key. */
  private static final String EVICTION_PREFIX = "producer-minute/";

  /** Precedes a producer's key. The value is an {@link AppendRange}. */
  static final String RANGE_PREFIX = "range/";

  private static final int DIGEST_BYTES = 16;

  /** The shared key holds a digest of a longer id, since a read limits the length of its keys. */
  private static final int MAX_PLAIN_ID_LENGTH = 600;

  private final Producer producer;

  /** A client knows the level only once it has a response. */
  private final IntSupplier featureLevel;

  /** In the order of precedence, so the shared key is the last. */
  private final List<String> keys;

  private String updatedKey;

  ProducerProperties(Producer producer, @Nullable String subject, IntSupplier featureLevel) {
    this.producer = producer;
    this.featureLevel = featureLevel;
    String sharedKey =
        SHARED_PREFIX
            + (producer.id().length() <= MAX_PLAIN_ID_LENGTH
                ? producer.id()
                : computeSubjectKey("", producer.id()));
    keys =
        subject == null
            ? List.of(sharedKey)
            : List.of(computeSubjectKey(subject, producer.id()), sharedKey);
    updatedKey = hasOldServers() ? sharedKey : keys.getFirst();
  }

  List<String> getKeys() {
    return keys;
  }

  /** Returns the producer's last accepted append, or null if the log does not know it. */
  @Nullable Producer findAccepted(LogState state) {
    String key = hasFirstKey(state) ? keys.getFirst() : keys.getLast();
    return producer.parsePosition(state.properties().getValue(key));
  }

  String getRangeKey() {
    return RANGE_PREFIX + keys.getFirst();
  }

  boolean isCurrentEpoch(LogState state) {
    Producer accepted = findAccepted(state);
    return accepted != null && accepted.epoch() == producer.epoch();
  }

  /** Requires that the log's last append of the producer is the previous one of this epoch. */
  void expectPrevious(Map<String, String> expected) {
    expected.put(keys.getFirst(), "");
    expected.put(
        updatedKey,
        new Producer(producer.id(), producer.epoch(), producer.sequence() - 1).formatPosition());
  }

  /** Requires that the producer's position is still as in {@code state}. */
  void expectUnchanged(LogState state, Map<String, String> expected) {
    keys.forEach(key -> expected.put(key, state.properties().getValue(key)));
    if (hasFirstKey(state) || !hasOldServers()) {
      updatedKey = keys.getFirst();
    }
  }

  String getUpdatedKey() {
    return updatedKey;
  }

  void addUpdates(Map<String, String> updates) {
    updates.put(updatedKey, producer.formatPosition());
    if (hasOldServers()) {
      updates.put(EVICTION_PREFIX + producer.id(), "");
    }
  }

  boolean hasOldServers() {
    return featureLevel.getAsInt() < 2;
  }

  private boolean hasFirstKey(LogState state) {
    return !state.properties().getValue(keys.getFirst()).isEmpty();
  }

  private static String computeSubjectKey(String subject, String id) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(ByteWriter.encode(writer -> writer.writeString(subject).writeString(id)));
      return SUBJECT_PREFIX
          + Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(Arrays.copyOf(digest, DIGEST_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
