package io.gemlog.verification.durability;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.history.Append;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which disks had synced an append when a server sent its result. It searches the synced bytes for
 * the appends' tags, and so relies on nothing that a server believes.
 */
final class SyncedCopies {
  /**
   * The servers that have synced an append.
   *
   * @param witnesses the appointments during which they did. A later witness may have lost or
   *     dropped its copy in between
   */
  record Copies(Set<Integer> serverIds, Set<Witness> witnesses) {
    /** Returns the members and witnesses of {@code configuration} that hold the append. */
    Stream<Member> selectHolders(ShardConfiguration configuration) {
      return Stream.concat(
          configuration.members().stream()
              .filter(member -> serverIds.contains(Partitions.getServerId(member.serverId()))),
          configuration.witnesses().stream().filter(witnesses::contains).map(Witness::member));
    }
  }

  private static final class SentAppend {
    final LogName name;
    final Copies current = new Copies(new TreeSet<>(), new HashSet<>());

    /**
     * The witnesses that were sent it in the stream of its own shard. A disk also syncs it for
     * another partition, or for the other half of a split.
     */
    final Set<Witness> recipients = new HashSet<>();

    @Nullable Copies atResult;

    SentAppend(LogName name) {
      this.name = name;
    }
  }

  private record Request(SimulatedMachine client, long requestId) {}

  private final SimulatedCluster cluster;
  private final ClusterView view;
  private final Map<Long, SentAppend> appendsByTag = new HashMap<>();
  private final Map<Request, SentAppend> appendsByRequest = new HashMap<>();

  SyncedCopies(SimulatedNetwork network, SimulatedCluster cluster) {
    this.cluster = cluster;
    this.view = cluster.getMonitor().getView();
    network.addObserver(this::onSend);
    for (ClusterNode server : cluster.getServers()) {
      server.getDisk().setSyncObserver(bytes -> onSync(server, bytes));
    }
  }

  /** Returns the copies that {@code append} had when its latest result was sent. */
  Copies getCopiesAtResult(Append append) {
    return requireNonNull(requireNonNull(appendsByTag.get(append.getTag())).atResult);
  }

  private void onSync(ClusterNode server, byte[] bytes) {
    for (long tag : Append.findTags(bytes)) {
      SentAppend append = appendsByTag.get(tag);
      if (append != null) {
        append.current.serverIds.add(server.getId());
        selectWitnesses(append, server.getMachine())
            .filter(append.recipients::contains)
            .forEach(append.current.witnesses::add);
      }
    }
  }

  /** Returns the current witnesses of the append's shard that run on {@code machine}. */
  private Stream<Witness> selectWitnesses(SentAppend append, SimulatedMachine machine) {
    return view.getShard(append.name).witnesses().stream()
        .filter(
            witness -> cluster.getServer(witness.member().serverId()).getMachine().equals(machine));
  }

  private void onSend(SimulatedMachine source, SimulatedMachine target, Message message) {
    if (message instanceof Write write
        && write.operation() instanceof WriteOperation.Append operation) {

      for (long tag : Append.findTags(operation.entries().encoded())) {
        appendsByRequest.put(
            new Request(source, write.requestId()),
            appendsByTag.computeIfAbsent(tag, _ -> new SentAppend(write.name())));
      }
    } else if (message instanceof Replicate replicate
        && replicate.record().change() instanceof LogChange.Append change
        && view.getShardMap().getShard(change.name()) == replicate.shard()) {
      for (long tag : Append.findTags(change.entries().encoded())) {
        SentAppend append = appendsByTag.get(tag);
        if (append != null) {
          selectWitnesses(append, target).forEach(append.recipients::add);
        }
      }
    } else if (message instanceof WriteResult result) {
      SentAppend append = appendsByRequest.get(new Request(target, result.requestId()));
      if (append != null) {
        append.atResult =
            new Copies(
                new TreeSet<>(append.current.serverIds), Set.copyOf(append.current.witnesses));
      }
    }
  }
}
