package io.gemlog.verification.durability;

import static io.gemlog.verification.history.Invariant.P1_DURABILITY;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.history.Append;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What a server would find on its disk after a power loss that drops every unsynced write. The
 * image is opened in a simulation of its own, so the server is not disturbed.
 */
public record DiskImage(ClusterNode server, Simulation simulation, Storage storage) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_LOG_COUNT = 1_000;

  /** Returns the image, or nothing if its recovery finds a bit that a fault has flipped. */
  public static Optional<DiskImage> open(ClusterNode server) {
    return open(server, /* partition= */ 0);
  }

  /** Returns the same for one partition of {@code server}. */
  public static Optional<DiskImage> open(ClusterNode server, int partition) {
    Simulation simulation = new Simulation(server.getId());
    SimulatedMachine machine = simulation.addMachine(server.toString());
    machine.getDisk().restoreSnapshot(server.getDisk().takeDurableSnapshot());
    Storage storage;
    try {
      storage =
          DiskStorage.open(
              machine.startProcess().createContext(server.getPartitionSettings(partition)));
    } catch (IOException e) {
      P1_DURABILITY.check(server.isCorrupted(), "%s cannot open its storage: %s", server, e);
      return Optional.empty();
    }
    if (storage.getRecoveredState().damaged()) {
      P1_DURABILITY.check(server.isCorrupted(), "%s has a damaged disk", server);
      return Optional.empty();
    }
    return Optional.of(new DiskImage(server, simulation, storage));
  }

  /** Returns the replica of {@code shard}, with all of its records committed. */
  public ShardStorage openReplica(int shard) {
    ShardStorage replica = storage.openShard(shard);
    while (replica.getCommitSequence() < replica.getLastSequence()) {
      replica.commitNextRecord();
    }
    return replica;
  }

  /**
   * Returns the same, or the replica of an ancestor if the disk lacks a split of {@code map}. It
   * must have the splits up to {@code requiredShardCount}.
   */
  public ShardStorage openReplica(int shard, ShardMap map, int requiredShardCount) {
    int parent = map.getAncestor(shard, /* earlierShardCount= */ shard);
    return shard < requiredShardCount || parent == shard || storage.getShards().contains(shard)
        ? openReplica(shard)
        : openReplica(parent, map, requiredShardCount);
  }

  /** Returns every entry that {@code replica} holds of the log {@code name}. */
  public List<Entry> readEntries(ShardStorage replica, LogName name) {
    LogState state = replica.getLogState(name);
    List<Entry> entries = new ArrayList<>();
    for (long next = state.firstEntryNumber(); next <= state.lastEntryNumber(); ) {
      long from = next;
      entries.addAll(
          this.<List<Entry>>awaitQuery(
              callback ->
                  replica.readEntries(
                      name, from, state.lastEntryNumber(), Integer.MAX_VALUE, callback)));
      Entry last = entries.getLast();
      next = (last.isLost() ? LostEntries.decodeEntry(last).lastEntryNumber() : last.number()) + 1;
    }
    return entries;
  }

  /** Returns the tag of every append that a query can reach, in whichever replica. */
  Set<Long> readTags() {
    Set<Long> tags = new HashSet<>();
    for (int shard : storage.getShards()) {
      ShardStorage replica = storage.openShard(shard);
      for (long sequence = replica.getLastSequence();
          sequence > replica.getCommitSequence();
          sequence--) {
        tags.addAll(Append.findTags(ByteWriter.encode(replica.getRecord(sequence)::writeTo)));
      }
      List<LogName> names =
          awaitQuery(callback -> replica.listNames("", null, MAX_LOG_COUNT, callback));
      for (LogName name : names) {
        if (!isPartlyCopied(replica, name)) {
          readEntries(replica, name).forEach(entry -> tags.addAll(Append.findTags(entry.data())));
        }
      }
    }
    return tags;
  }

  /**
   * Returns whether a first transfer has stopped within the log {@code name}. Its source may have
   * reclaimed entries whose trim or delete has not arrived yet.
   */
  private static boolean isPartlyCopied(ShardStorage replica, LogName name) {
    ShardStorage.Transfer transfer = replica.getTransfer();
    ChangeKey cursor = transfer == null ? null : transfer.remaining().afterKey();
    return replica.getCommitSequence() == 0 && cursor != null && cursor.name().equals(name);
  }

  private <T> T awaitQuery(Consumer<ShardStorage.Callback<T>> query) {
    CompletableFuture<T> future = new CompletableFuture<>();
    query.accept(
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(T result) {
            future.complete(result);
          }

          @Override
          public void onUnavailable(String reason) {
            throw P1_DURABILITY.createViolation("%s cannot read its disk: %s", server, reason);
          }
        });
    return simulation.awaitResult(future, READ_TIMEOUT);
  }
}
