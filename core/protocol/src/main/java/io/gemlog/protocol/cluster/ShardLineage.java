package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The branches of a shard's history. Each recovery begins one, since disks that were rolled back
 * together look like intact ones, and then assign the same positions to other records. Only a
 * client's {@link HistoryMark} can show that. See journal/replaced-history.md.
 *
 * @param branchId the first epoch of the current branch above 32 random bits, or 0 for the first
 * @param ancestors the latest earlier branches, oldest first
 * @param unnamedBranchId the branch of the cursors that name branch 0: the first, or the last of a
 *     release before 0.3.0, whose offsets name none
 */
public record ShardLineage(long branchId, List<Ancestor> ancestors, long unnamedBranchId) {
  public static final ShardLineage INITIAL = new ShardLineage(0, List.of(), 0);

  /** An earlier branch, and the last record that the next one inherited from it. */
  public record Ancestor(long branchId, Position tail) {
    void writeTo(ByteWriter writer) {
      tail.writeTo(writer.writeVarLong(branchId));
    }

    static Ancestor readFrom(ByteReader reader) {
      return new Ancestor(reader.readVarLong(), Position.readFrom(reader));
    }
  }

  /** Begins a branch in {@code epoch}, after {@code tail}. {@code processId} is random. */
  public ShardLineage withBranch(long epoch, long processId, Position tail, int maxAncestors) {
    List<Ancestor> next = new ArrayList<>(ancestors);
    next.add(new Ancestor(branchId, tail));
    return new ShardLineage(
        epoch << Integer.SIZE | processId >>> Integer.SIZE,
        List.copyOf(next.subList(Math.max(0, next.size() - maxAncestors), next.size())),
        unnamedBranchId);
  }

  /** Returns this lineage with its latest {@code maxAncestors} ancestors. */
  ShardLineage limitLength(int maxAncestors) {
    return withAncestors(
        ancestors.subList(Math.max(0, ancestors.size() - maxAncestors), ancestors.size()));
  }

  /**
   * Returns {@code later} with all ancestors of this lineage, or null if it does not list the
   * current branch of this one.
   */
  @Nullable ShardLineage findExtension(ShardLineage later) {
    List<Ancestor> added =
        later.ancestors.stream().dropWhile(ancestor -> ancestor.branchId() != branchId).toList();
    return added.isEmpty() && later.branchId != branchId
        ? null
        : later.withAncestors(Stream.concat(ancestors.stream(), added.stream()).toList());
  }

  private ShardLineage withAncestors(List<Ancestor> replacement) {
    return new ShardLineage(branchId, List.copyOf(replacement), unnamedBranchId);
  }

  /** Returns whether the branch that contains {@code epoch} is older than the listed ones. */
  public boolean hasForgottenEpoch(long epoch) {
    return findBranchAt(epoch).isEmpty();
  }

  /**
   * Returns the ancestors' tails that every later branch has inherited. A recovery may replace the
   * tail of the previous one if it finds no record of that branch.
   */
  public List<Position> listInheritedTails() {
    List<Position> tails = new ArrayList<>();
    long nextFirstEpoch = getFirstEpoch();
    for (int index = ancestors.size() - 1; index >= 0; index--) {
      if (tails.isEmpty() || tails.get(tails.size() - 1).epoch() >= nextFirstEpoch) {
        tails.add(ancestors.get(index).tail());
      }
      nextFirstEpoch = ancestors.get(index).branchId() >>> Integer.SIZE;
    }
    return tails;
  }

  /** Returns whether the current branch provably has every record through {@code mark}. */
  public boolean containsMark(HistoryMark mark) {
    if (mark.branchId() == branchId) {
      return true;
    }
    for (int index = ancestors.size() - 1;
        index >= 0 && !mark.getPosition().isAfter(ancestors.get(index).tail());
        index--) {
      if (ancestors.get(index).branchId() == mark.branchId()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the last sequence that the current branch has inherited from the branch of a cursor, or
   * 0 if that is no ancestor.
   */
  public long findInheritedSequence(long cursorBranchId) {
    long earlierBranchId = cursorBranchId == 0 ? unnamedBranchId : cursorBranchId;
    long sequence = Long.MAX_VALUE;
    for (int index = ancestors.size() - 1; index >= 0; index--) {
      sequence = Math.min(sequence, ancestors.get(index).tail().sequence());
      if (ancestors.get(index).branchId() == earlierBranchId) {
        return sequence;
      }
    }
    return 0;
  }

  /** Returns whether the branch of {@code mark} began later, so that this may be an old copy. */
  public boolean predatesMark(HistoryMark mark) {
    return getFirstEpoch() < mark.branchId() >>> Integer.SIZE;
  }

  /**
   * Returns whether a branch of this lineage, begun by {@code epoch}, is not one of {@code other}.
   */
  public boolean divergesFrom(ShardLineage other, long epoch) {
    OptionalLong branch = findBranchAt(epoch);
    if (branch.isEmpty()) {
      return false;
    }
    OptionalLong otherBranch = other.findBranchAt(branch.getAsLong() >>> Integer.SIZE);
    return otherBranch.isPresent() && !otherBranch.equals(branch);
  }

  /** Returns whether a branch after the epoch of {@code commit} began without that record. */
  public boolean omitsCommit(Position commit) {
    long firstEpoch = getFirstEpoch();
    for (int index = ancestors.size() - 1; index >= 0 && commit.epoch() < firstEpoch; index--) {
      Ancestor ancestor = ancestors.get(index);
      if (new RecoveryPoint(firstEpoch, ancestor.tail(), null, /* accepted= */ false)
          .excludesPosition(commit)) {
        return true;
      }
      // A recovery that committed nothing may have begun without records that a later one found.
      if (ancestor.tail().epoch() == commit.epoch()) {
        return false;
      }
      firstEpoch = ancestor.branchId() >>> Integer.SIZE;
    }
    return false;
  }

  /** Returns the first epoch of the branch {@code otherBranchId}, or 0 if it is not listed. */
  public long findStartOf(long otherBranchId) {
    long epoch = otherBranchId >>> Integer.SIZE;
    return findBranchAt(epoch).equals(OptionalLong.of(otherBranchId)) ? epoch : 0;
  }

  /** Returns the first epoch of the branch that contains {@code epoch}, or 0 if it is forgotten. */
  public long findBranchStart(long epoch) {
    return findBranchAt(epoch).orElse(0) >>> Integer.SIZE;
  }

  /** Returns the id of the branch that contains {@code epoch}, unless it is forgotten. */
  private OptionalLong findBranchAt(long epoch) {
    return LongStream.concat(
            ancestors.stream().mapToLong(Ancestor::branchId), LongStream.of(branchId))
        .filter(id -> id >>> Integer.SIZE <= epoch)
        .max();
  }

  /** Returns the epoch that the latest recovery began, or 0. */
  public long getFirstEpoch() {
    return branchId >>> Integer.SIZE;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(branchId).writeList(ancestors, Ancestor::writeTo);
    if (writer.getVersion() >= 3) {
      writer.writeVarLong(unnamedBranchId);
    }
  }

  static ShardLineage readFrom(ByteReader reader) {
    long branchId = reader.readVarLong();
    return new ShardLineage(
        branchId,
        List.copyOf(reader.readList(Ancestor::readFrom)),
        reader.getVersion() >= 3 ? reader.readVarLong() : branchId);
  }
}
