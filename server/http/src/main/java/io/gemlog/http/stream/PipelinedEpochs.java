package io.gemlog.http.stream;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The new epochs of producers from which this server has had concurrent batches. Thread-safe. */
public final class PipelinedEpochs {
  private static final int MAX_EPOCH_COUNT = 1024;

  private record Key(String log, String producerId, long epoch) {}

  private final SequencedSet<Key> keys = new LinkedHashSet<>();

  synchronized void addEpoch(String log, Producer producer) {
    keys.addLast(new Key(log, producer.id(), producer.epoch()));
    if (keys.size() > MAX_EPOCH_COUNT) {
      keys.removeFirst();
    }
  }

  synchronized boolean containsEpoch(String log, Producer producer) {
    return keys.contains(new Key(log, producer.id(), producer.epoch()));
  }
}
