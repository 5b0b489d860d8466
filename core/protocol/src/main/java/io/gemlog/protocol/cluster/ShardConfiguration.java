package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a shard.
 *
 * @param version the operand of compare-and-set, which rises with every change, of targets too
 * @param epoch rises whenever the primary changes, by server or by incarnation, and with a fence
 * @param members the primary, then the backups
 * @param targets the ids of the servers on which placement wants the shard, preferred primary first
 * @param formerCopySets the other {@linkplain #getCopySet copy sets} since the shard was last at
 *     full strength
 * @param fence null unless the shard is being recovered, in which case no member acts as one
 */
public record ShardConfiguration(
    int shard,
    long version,
    long epoch,
    List<Member> members,
    List<Integer> targets,
    RecoveryHistory recoveries,
    List<Witness> witnesses,
    List<List<Member>> formerCopySets,
    @Nullable Fence fence) {
  /** The number of targets of a shard, if the cluster has that many servers. */
  public static final int REPLICATION_FACTOR = 3;

  /** A forced recovery skips this many versions and epochs, which exceeds those that it loses. */
  public static final long LOST_VERSION_LIMIT = 1 << 16;

  /** Creates a configuration that relies on its members alone. */
  public ShardConfiguration(
      int shard,
      long version,
      long epoch,
      List<Member> members,
      List<Integer> targets,
      RecoveryHistory recoveries) {
    this(shard, version, epoch, members, targets, recoveries, List.of(), List.of(), null);
  }

  /** Returns this configuration as that of {@code child}. */
  public ShardConfiguration copyToChild(int child) {
    return new ShardConfiguration(
        child, version, epoch, members, targets, recoveries, witnesses, formerCopySets, fence);
  }

  /** Returns the next version, with {@code nextTargets}. */
  public ShardConfiguration withTargets(List<Integer> nextTargets) {
    return new ShardConfiguration(
        shard,
        version + 1,
        epoch,
        members,
        nextTargets,
        recoveries,
        witnesses,
        formerCopySets,
        fence);
  }

  /** Returns the next version, with {@code nextRecoveries}. */
  public ShardConfiguration withRecoveries(RecoveryHistory nextRecoveries) {
    return new ShardConfiguration(
        shard,
        version + 1,
        epoch,
        members,
        targets,
        nextRecoveries,
        witnesses,
        formerCopySets,
        fence);
  }

  /** Returns this version, with the {@code whole} history of which it has the latest part. */
  public ShardConfiguration withWholeHistory(RecoveryHistory whole) {
    return new ShardConfiguration(
        shard, version, epoch, members, targets, whole, witnesses, formerCopySets, fence);
  }

  /** Returns the next version, with {@code nextFence}. A new fence begins an epoch. */
  public ShardConfiguration withFence(Fence nextFence) {
    long nextEpoch = fence == null ? epoch + 1 : epoch;
    return new ShardConfiguration(
        shard,
        version + 1,
        nextEpoch,
        members,
        targets,
        recoveries,
        witnesses,
        formerCopySets,
        nextFence);
  }

  /** Returns this configuration with {@code nextFence}, {@code count} versions and epochs later. */
  public ShardConfiguration withFenceAfter(long count, @Nullable Fence nextFence) {
    return new ShardConfiguration(
        shard,
        version + count,
        epoch + count,
        members,
        targets,
        recoveries,
        witnesses,
        formerCopySets,
        nextFence);
  }

  /** Returns the next version and epoch, in which every loss so far is accepted. */
  public ShardConfiguration withLossAccepted() {
    return withRecoveriesInNextEpoch(recoveries.withLossAccepted());
  }

  /** Returns the next version and epoch, whose primary starts from {@code nextRecoveries}. */
  public ShardConfiguration withRecoveriesInNextEpoch(RecoveryHistory nextRecoveries) {
    return new ShardConfiguration(
        shard,
        version + 1,
        epoch + 1,
        members,
        targets,
        nextRecoveries,
        witnesses,
        formerCopySets,
        fence);
  }

  /** Returns whether a salvage has closed every log and every unused name of the shard. */
  public boolean isSealed() {
    return recoveries.isSealed();
  }

  public boolean isFenced() {
    return fence != null;
  }

  public boolean hasFenceState(Fence.State state) {
    return fence != null && fence.state() == state;
  }

  /** Returns whether the shard is fenced, and {@link Fence#mayBeSuperseded}. */
  public boolean mayBeSuperseded() {
    return fence != null && fence.mayBeSuperseded();
  }

  public Member getPrimary() {
    return members.get(0);
  }

  public List<Member> getBackups() {
    return members.subList(1, members.size());
  }

  /** Returns the backup that should follow the primary. The shards of a primary spread evenly. */
  public Member selectSuccessor() {
    List<Member> backups = getBackups();
    // Fibonacci hashing, since placement makes the shards of one primary an arithmetic sequence.
    long fraction = Integer.toUnsignedLong(shard * 0x9e3779b9);
    return backups.get((int) ((fraction * backups.size()) >>> Integer.SIZE));
  }

  /** Returns the processes for which a commit waits: the members, then the witnesses. */
  public List<Member> getCopySet() {
    List<Member> copySet = new ArrayList<>(members);
    for (Witness witness : witnesses) {
      copySet.add(witness.member());
    }
    return copySet;
  }

  public int getCopyCount() {
    return members.size() + witnesses.size();
  }

  /** Returns the former copy sets and the current one. Each committed record is on all of one. */
  public List<List<Member>> getCopySets() {
    List<List<Member>> copySets = new ArrayList<>(formerCopySets);
    copySets.add(getCopySet());
    return copySets;
  }

  /** Returns the ids of the servers in any copy set. */
  public Set<Integer> getHolders() {
    Set<Integer> serverIds = new TreeSet<>();
    for (List<Member> copySet : getCopySets()) {
      for (Member member : copySet) {
        serverIds.add(member.serverId());
      }
    }
    return serverIds;
  }

  /** Returns the ids of the holders and the targets. */
  public Set<Integer> getServerIds() {
    Set<Integer> serverIds = getHolders();
    serverIds.addAll(targets);
    return serverIds;
  }

  /** Returns the member on {@code serverId}, of whichever incarnation, or null. */
  public @Nullable Member findMember(int serverId) {
    for (Member member : members) {
      if (member.serverId() == serverId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the witness on {@code serverId}, of whichever incarnation, or null. */
  public @Nullable Witness findWitness(int serverId) {
    for (Witness witness : witnesses) {
      if (witness.member().serverId() == serverId) {
        return witness;
      }
    }
    return null;
  }

  /** Returns whether {@code serverId} is a member or a witness, by any incarnation. */
  public boolean hasCopyOn(int serverId) {
    return findMember(serverId) != null || findWitness(serverId) != null;
  }

  /** Returns whether another partition of the server of {@code id} is a target or has a copy. */
  public boolean hasSiblingOf(int id) {
    for (int target : targets) {
      if (Partitions.areSiblings(target, id)) {
        return true;
      }
    }
    for (Member copy : getCopySet()) {
      if (Partitions.areSiblings(copy.serverId(), id)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code serverId} is a target or a holder. */
  public boolean involvesServer(int serverId) {
    return targets.contains(serverId)
        || hasCopyOn(serverId)
        || (!formerCopySets.isEmpty() && getHolders().contains(serverId));
  }

  /** Returns whether a learner would restore a lost copy, rather than replace a member. */
  public boolean lacksCopies() {
    return members.size() < targets.size();
  }

  /** Returns the ids of the targets that are not members. */
  public List<Integer> getLearners() {
    return targets.stream().filter(serverId -> findMember(serverId) == null).toList();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(shard).writeVarLong(version).writeVarLong(epoch);
    writer.writeList(members, Member::writeTo);
    writer.writeList(targets, (serverId, output) -> output.writeVarLong(serverId));
    recoveries.writeTo(writer);
    if (writer.getVersion() >= 2) {
      writer.writeList(witnesses, Witness::writeTo);
      writer.writeList(
          formerCopySets, (copySet, output) -> output.writeList(copySet, Member::writeTo));
      writer.writeNullable(fence, Fence::writeTo);
    }
  }

  public static ShardConfiguration readFrom(ByteReader reader) {
    boolean extended = reader.getVersion() >= 2;
    return new ShardConfiguration(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        Member.readList(reader),
        List.copyOf(reader.readList(ByteReader::readVarInt)),
        RecoveryHistory.readFrom(reader),
        extended ? List.copyOf(reader.readList(Witness::readFrom)) : List.of(),
        extended ? List.copyOf(reader.readList(Member::readList)) : List.of(),
        extended ? reader.readNullable(Fence::readFrom) : null);
  }
}
