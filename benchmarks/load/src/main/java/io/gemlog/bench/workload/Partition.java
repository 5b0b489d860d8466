package io.gemlog.bench.workload;

import static io.gemlog.protocol.Checks.checkArgument;

/**
 * The log ids and popularity ranks that are congruent to {@code index} modulo {@code count}. Each
 * generator process, and each thread within it, drives one partition.
 */
public record Partition(int index, int count) {
  public static final Partition ALL = new Partition(0, 1);

  public Partition {
    checkArgument(
        index >= 0 && index < count, "partition=%s/%s needs 0 <= INDEX < COUNT", index, count);
  }

  /** Parses {@code INDEX/COUNT}. */
  public static Partition parse(String text) {
    checkArgument(text.matches("[0-9]{1,5}/[0-9]{1,5}"), "partition=%s is not INDEX/COUNT", text);
    String[] parts = text.split("/", -1);
    return new Partition(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  /** Returns one of {@code partCount} disjoint parts of this partition. */
  public Partition getPart(int partIndex, int partCount) {
    return new Partition(index + count * partIndex, count * partCount);
  }

  /** Returns how many of the numbers below {@code limit} belong to this partition. */
  public int countMembers(int limit) {
    return Math.ceilDiv(limit - index, count);
  }

  /** Returns this partition's {@code localIndex}th number. */
  public int getMember(int localIndex) {
    return index + count * localIndex;
  }
}
