package io.gemlog.controller;

import static java.util.function.Predicate.not;

import io.gemlog.controller.placement.ArbiterPlacement;
import io.gemlog.controller.placement.ArbiterPlacement.Candidate;
import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the arbiters to the servers that {@link ArbiterPlacement} selects, one per entry, during
 * one term as leader. Owned by the event loop.
 *
 * <p>A change takes effect before it is committed, so none may cost the majority: a server is added
 * only when it has just responded, additions precede removals, and unavailable servers go first.
 */
final class ArbiterManager {
  private static final Logger LOG = LoggerFactory.getLogger(ArbiterManager.class);

  private final RaftGroup group;
  private final ClusterState state;
  private final Liveness liveness;
  private final long term;
  private boolean changing;

  ArbiterManager(RaftGroup group, ClusterState state, Liveness liveness) {
    this.group = group;
    this.state = state;
    this.liveness = liveness;
    this.term = group.getLeaderTerm();
  }

  void updateArbiters() {
    startNextChange(null);
  }

  private void startNextChange(@Nullable ArbiterId responder) {
    if (changing
        || group.getLeaderTerm() != term
        || !state.getView().getMetadata().hasBootstrapId()
        || !liveness.isWarm()) {
      return;
    }
    List<ArbiterId> arbiters = new ArrayList<>(group.getArbiters());
    List<ArbiterId> selected = ArbiterPlacement.selectArbiters(getCandidates());
    ArbiterId added = selected.stream().filter(not(arbiters::contains)).findFirst().orElse(null);
    ArbiterId removed =
        arbiters.stream()
            .filter(not(selected::contains))
            .min(Comparator.comparing(this::isAvailable))
            .orElse(null);
    if (added != null && !added.equals(responder)) {
      group.getArbiterDirectory().probeArbiter(added, () -> startNextChange(added));
    } else if (added != null) {
      arbiters.add(added);
      changeArbiters(arbiters);
    } else if (removed != null) {
      arbiters.remove(removed);
      changeArbiters(arbiters);
    }
  }

  private void changeArbiters(List<ArbiterId> arbiters) {
    arbiters.sort(Comparator.comparingInt(ArbiterId::serverId));
    LOG.info("Changing to arbiters={}", arbiters);
    changing = true;
    group.changeArbiters(
        List.copyOf(arbiters),
        () -> {
          changing = false;
          if (group.getArbiters().equals(arbiters)) {
            updateArbiters();
          }
        });
  }

  private List<Candidate> getCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    for (ServerInfo server : state.getView().getServers()) {
      ArbiterId id = findIdentity(server.id());
      if (id != null
          && Partitions.getPartition(server.id()) == 0
          && server.hasDiskOf(server.toMember())
          && state.getServerDetails(server.id()).getDrainState() != DrainState.DECOMMISSIONED) {
        candidates.add(
            new Candidate(
                id, server.location(), isAvailable(id), group.getArbiters().contains(id)));
      }
    }
    return candidates;
  }

  /** Returns the identity that the server has announced, or else the one in the log, or null. */
  private @Nullable ArbiterId findIdentity(int serverId) {
    ArbiterState announced = group.getArbiterDirectory().findState(serverId);
    return announced != null
        ? announced.sender()
        : group.getArbiters().stream()
            .filter(arbiter -> arbiter.serverId() == serverId)
            .findFirst()
            .orElse(null);
  }

  private boolean isAvailable(ArbiterId arbiter) {
    ArbiterState announced = group.getArbiterDirectory().findState(arbiter.serverId());
    return announced != null
        && announced.sender().equals(arbiter)
        && liveness.getAvailability(state.getView().getServer(arbiter.serverId())).isAvailable();
  }
}
