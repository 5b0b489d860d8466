package io.gemlog.verification;

import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.simulation.SimulatedNetwork;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest commit that a primary has sent with a record, by shard and the record's epoch. */
final class AnnouncedCommits {
  private final Map<Integer, NavigableMap<Long, Long>> sequencesByShard = new HashMap<>();

  AnnouncedCommits(SimulatedNetwork network) {
    network.addObserver(
        (_, _, message) -> {
          if (message instanceof Replicate sent) {
            getSequences(sent.shard())
                .merge(sent.record().epoch(), sent.commitSequence(), Math::max);
          }
        });
  }

  /** Returns whether a recovery of {@code shard} has left out a record that was committed. */
  boolean hasLostCommit(ShardConfiguration shard) {
    for (RecoveryPoint point : shard.recoveries().points()) {
      if (getSequences(shard.shard()).headMap(point.epoch()).values().stream()
          .anyMatch(sequence -> sequence > point.tail().sequence())) {
        return true;
      }
    }
    return false;
  }

  private NavigableMap<Long, Long> getSequences(int shard) {
    return sequencesByShard.computeIfAbsent(shard, _ -> new TreeMap<>());
  }
}
