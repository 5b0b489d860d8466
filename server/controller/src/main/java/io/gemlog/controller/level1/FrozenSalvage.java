package io.gemlog.controller.level1;

import io.gemlog.controller.level1.FrozenState.MembersRecord;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.shard.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A salvage of the configuration {@code current}, which only a leader of version 1 logs. A sealed
 * sequence is {@code SEALED_OFFSET}, plus a generation, plus the sequence of the last record.
 */
record FrozenSalvage(FrozenState state, ShardConfiguration current) {
  private static final long SEALED_OFFSET = RecoveryPoint.VERSION_1_SEAL_OFFSET;
  private static final long GENERATION_STEP = RecoveryPoint.VERSION_1_SEAL_STEP;

  private record Replica(long requestId, Member server, Position commit, Position tail) {
    static Replica readFrom(ByteReader reader) {
      return new Replica(
          reader.readVarLong(),
          Member.readFrom(reader),
          Position.readFrom(reader),
          Position.readFrom(reader));
    }
  }

  static void applyRequest(FrozenState state, ByteReader request) {
    ShardConfiguration current = state.findShard(request.readVarInt());
    long expectedVersion = request.readVarLong();
    List<Replica> replicas = request.readList(Replica::readFrom);
    replicas.removeIf(replica -> !state.isReady(replica.server()));
    if (current != null && current.version() == expectedVersion) {
      new FrozenSalvage(state, current).salvageShard(replicas);
    }
  }

  private void salvageShard(List<Replica> replicas) {
    List<Member> trusted = current.members().stream().filter(state::isTrusted).toList();
    List<Integer> serverIds =
        replicas.stream().map(replica -> replica.server().serverId()).toList();
    List<Replica> candidates =
        isRecoverable(trusted) ? replicas.stream().filter(this::extendsSeal).toList() : replicas;
    if (candidates.isEmpty()
        || !trusted.stream().map(Member::serverId).allMatch(serverIds::contains)) {
      return;
    }
    Replica longest = Collections.max(replicas, Comparator.comparing(Replica::tail));
    MembersRecord members = state.getMembersRecord(current.shard());
    boolean complete =
        current.members().size() == 1
            ? members.floorExact && longest.tail().compareTo(members.floor) >= 0
            : !trusted.isEmpty();
    if (complete && !current.isSealed()) {
      publishOutcome(
          longest,
          longest.tail(),
          RecoveryPoint.ofVersion1(current.epoch() + 1, longest.tail(), false));
      return;
    }
    Comparator<Replica> order =
        Comparator.comparingLong(replica -> getEnd(replica).sequence() % GENERATION_STEP);
    Replica chosen = Collections.max(candidates, order.thenComparing(Replica::tail));
    publishOutcome(chosen, getEnd(chosen), createSeal(getEnd(chosen)));
  }

  private boolean isRecoverable(List<Member> trusted) {
    if (trusted.size() != 1) {
      return !trusted.isEmpty();
    }
    return state.isCurrent(trusted.getFirst())
        || (current.members().size() == 1
            ? state.getMembersRecord(current.shard()).refusal.isEmpty()
            : new FrozenShardRules(state).findSingleDiskRefusal(current, trusted.getFirst())
                == null);
  }

  private boolean extendsSeal(Replica replica) {
    Position seal = current.recoveries().getSeal();
    return current.isSealed()
        && replica.commit().epoch() == seal.epoch()
        && replica.commit().sequence() > seal.sequence();
  }

  private Position getEnd(Replica replica) {
    return replica.tail().epoch() == current.epoch() ? replica.tail() : replica.commit();
  }

  private RecoveryPoint createSeal(Position end) {
    long epoch = current.epoch() + 1;
    long sequence = end.sequence() % SEALED_OFFSET;
    if (end.sequence() >= SEALED_OFFSET) {
      epoch = (sequence & GENERATION_STEP) == 0 ? end.epoch() : epoch;
      sequence += sequence & GENERATION_STEP;
    }
    return RecoveryPoint.ofVersion1(epoch, new Position(end.epoch(), sequence), true);
  }

  private void publishOutcome(Replica chosen, Position floor, RecoveryPoint recovery) {
    String reason =
        "salvage: %s from %s at sequence=%d"
            .formatted(
                recovery.seal() != null ? "sealed" : "reopened",
                chosen.server(),
                recovery.tail().sequence());
    state.publishMembers(current, List.of(chosen.server()), floor, recovery, reason);
  }
}
