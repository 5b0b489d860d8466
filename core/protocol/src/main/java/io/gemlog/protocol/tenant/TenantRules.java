package io.gemlog.protocol.tenant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revocations, quotas and running prefix deletions in a view. Only nodes receive them. The
 * table is immutable, so any thread may read it, and a change copies one bucket. See
 * journal/tenants.md.
 */
public final class TenantRules {
  public static final TenantRules EMPTY = new TenantRules(new Bucket[0]);

  /** The bucket count and the hash are part of the wire and disk formats. */
  private static final int BUCKET_COUNT = 1024;

  private static final int FNV_OFFSET_BASIS = 0x811c9dc5;
  private static final int FNV_PRIME = 0x01000193;

  /** The rules of a bucket, with their keys as UTF-8 and the hashes of those. */
  private static final class Bucket {
    final RuleBucket contents;
    final long index;
    final byte[][] keys;
    final int[] hashes;
    final BitSet prefixLengths = new BitSet();
    final List<PrefixDeletion> deletions = new ArrayList<>(0);
    final int encodedBytes;
    int quotaCount;

    Bucket(RuleBucket contents, long index) {
      this.contents = contents;
      this.index = index;
      keys = new byte[contents.rules().size()][];
      hashes = new int[keys.length];
      encodedBytes = ByteWriter.encode(contents::writeTo).length;
      for (int row = 0; row < keys.length; row++) {
        TenantRule rule = contents.rules().get(row);
        keys[row] = rule.getKey().getBytes(UTF_8);
        hashes[row] = computeHash(keys[row]);
        if (rule instanceof PrefixDeletion deletion) {
          deletions.add(deletion);
        }
        quotaCount += rule instanceof PrefixQuota ? 1 : 0;
        if (!(rule instanceof Revocation)) {
          prefixLengths.set(keys[row].length);
        }
      }
    }

    /** Returns whether the key of {@code row} is the first {@code length} of {@code bytes}. */
    boolean hasKey(int row, int hash, byte[] bytes, int length) {
      return hashes[row] == hash && Arrays.equals(keys[row], 0, keys[row].length, bytes, 0, length);
    }
  }

  /** Empty, or one for each number. One that never had a rule is null. */
  private final @Nullable Bucket[] buckets;

  private final int[] prefixLengths;
  private final List<PrefixDeletion> deletions;
  private final long index;
  private final int quotaCount;
  private final int encodedBytes;

  private TenantRules(@Nullable Bucket[] buckets) {
    this.buckets = buckets;
    BitSet lengths = new BitSet();
    List<PrefixDeletion> allDeletions = new ArrayList<>();
    long lastIndex = 0;
    int quotaSum = 0;
    int byteSum = 0;
    for (Bucket bucket : buckets) {
      if (bucket != null) {
        lengths.or(bucket.prefixLengths);
        allDeletions.addAll(bucket.deletions);
        lastIndex = Math.max(lastIndex, bucket.index);
        quotaSum += bucket.quotaCount;
        byteSum += bucket.encodedBytes;
      }
    }
    prefixLengths = lengths.stream().toArray();
    deletions = List.copyOf(allDeletions);
    index = lastIndex;
    quotaCount = quotaSum;
    encodedBytes = byteSum;
  }

  /** Returns the view index at which this process received the last change, or 0. */
  public long getIndex() {
    return index;
  }

  /** Returns at least the view index of the last change of a rule with {@code key}. */
  public long getIndex(String key) {
    Bucket bucket = findBucket(computeHash(key.getBytes(UTF_8)));
    return bucket == null ? 0 : bucket.index;
  }

  public int getEncodedBytes() {
    return encodedBytes;
  }

  public boolean hasQuotas() {
    return quotaCount > 0;
  }

  public List<PrefixDeletion> getDeletions() {
    return deletions;
  }

  public <R extends TenantRule> @Nullable R findRule(Class<R> type, String key) {
    if (buckets.length == 0) {
      return null;
    }
    byte[] bytes = key.getBytes(UTF_8);
    int hash = computeHash(bytes);
    Bucket bucket = findBucket(hash);
    for (int row = 0; bucket != null && row < bucket.keys.length; row++) {
      if (bucket.hasKey(row, hash, bytes, bytes.length)
          && type.isInstance(bucket.contents.rules().get(row))) {
        return type.cast(bucket.contents.rules().get(row));
      }
    }
    return null;
  }

  /**
   * Returns the quotas and deletions that apply to {@code name}, shortest prefix first. A slot and
   * an unconfirmed log have those of their log. It probes once for each distinct prefix length.
   */
  public List<TenantRule> findPrefixRules(LogName name) {
    if (prefixLengths.length == 0) {
      return List.of();
    }
    LogName owner = name.getOwner();
    byte[] bytes = owner.getBytes();
    int stemBytes = UnconfirmedLogNames.getStemBytes(owner);
    List<TenantRule> matches = null;
    int hash = FNV_OFFSET_BASIS;
    int offset = 0;
    for (int length : prefixLengths) {
      if (length > stemBytes) {
        break;
      }
      while (offset < length) {
        hash = addToHash(hash, bytes[offset++]);
      }
      Bucket bucket = findBucket(hash);
      for (int row = 0; bucket != null && row < bucket.keys.length; row++) {
        if (bucket.hasKey(row, hash, bytes, length)
            && !(bucket.contents.rules().get(row) instanceof Revocation)) {
          matches = matches == null ? new ArrayList<>(2) : matches;
          matches.add(bucket.contents.rules().get(row));
        }
      }
    }
    return matches == null ? List.of() : matches;
  }

  /** Returns the rules of {@code type} in the buckets that changed after {@code afterIndex}. */
  public <R extends TenantRule> Stream<R> streamRules(Class<R> type, long afterIndex) {
    return getBucketsAfter(afterIndex).stream()
        .flatMap(bucket -> bucket.rules().stream())
        .filter(type::isInstance)
        .map(type::cast);
  }

  /** Returns the quotas of {@code earlier} whose ids these rules no longer have. */
  public List<PrefixQuota> listRemovedQuotas(TenantRules earlier) {
    List<PrefixQuota> removed = new ArrayList<>();
    for (RuleBucket changed : getBucketsAfter(earlier.index)) {
      Bucket previous = earlier.buckets.length == 0 ? null : earlier.buckets[changed.number()];
      for (TenantRule rule : previous == null ? List.<TenantRule>of() : previous.contents.rules()) {
        if (rule instanceof PrefixQuota quota) {
          PrefixQuota current = findRule(PrefixQuota.class, quota.prefix());
          if (current == null || current.id() != quota.id()) {
            removed.add(quota);
          }
        }
      }
    }
    return removed;
  }

  /** Returns the buckets that bring the rules of a view at {@code afterIndex} up to these. */
  public List<RuleBucket> getBucketsAfter(long afterIndex) {
    return afterIndex >= index
        ? List.of()
        : Arrays.stream(buckets)
            .filter(Objects::nonNull)
            .filter(bucket -> bucket.index > afterIndex)
            .map(bucket -> bucket.contents)
            .toList();
  }

  /** Returns these rules with the {@code changed} buckets, as of {@code viewIndex}. */
  public TenantRules withBuckets(List<RuleBucket> changed, long viewIndex) {
    if (changed.isEmpty()) {
      return this;
    }
    @Nullable Bucket[] next = Arrays.copyOf(buckets, BUCKET_COUNT);
    for (RuleBucket contents : changed) {
      next[contents.number()] = new Bucket(contents, viewIndex);
    }
    return new TenantRules(next);
  }

  /** Returns those of {@code candidates} whose rules differ from the present ones. */
  public List<RuleBucket> selectChangedBuckets(List<RuleBucket> candidates) {
    return candidates.stream()
        .filter(
            candidate -> {
              Bucket bucket = buckets.length == 0 ? null : buckets[candidate.number()];
              return bucket == null || !bucket.contents.equals(candidate);
            })
        .toList();
  }

  /** Returns the change that adds {@code rule}, in place of one with its type and key. */
  public RuleBucket createPut(TenantRule rule) {
    RuleBucket remaining = createRemoval(rule);
    return new RuleBucket(
        remaining.number(), Stream.concat(remaining.rules().stream(), Stream.of(rule)).toList());
  }

  /** Returns the change that removes the rule with the type and key of {@code rule}. */
  public RuleBucket createRemoval(TenantRule rule) {
    int hash = computeHash(rule.getKey().getBytes(UTF_8));
    Bucket bucket = findBucket(hash);
    return removeRules(
        bucket == null ? new RuleBucket(getBucketNumber(hash), List.of()) : bucket.contents,
        other -> rule.getClass().isInstance(other) && other.getKey().equals(rule.getKey()));
  }

  /** Returns the changes that remove every rule that passes {@code filter}. */
  public List<RuleBucket> createRemovals(Predicate<TenantRule> filter) {
    return selectChangedBuckets(
        getBucketsAfter(0).stream().map(bucket -> removeRules(bucket, filter)).toList());
  }

  private static RuleBucket removeRules(RuleBucket bucket, Predicate<TenantRule> filter) {
    return new RuleBucket(
        bucket.number(), bucket.rules().stream().filter(filter.negate()).toList());
  }

  private @Nullable Bucket findBucket(int hash) {
    return buckets.length == 0 ? null : buckets[getBucketNumber(hash)];
  }

  /** A decision stores each bucket that it changes, so a bulk change should follow this order. */
  public static int getBucketNumber(TenantRule rule) {
    return getBucketNumber(computeHash(rule.getKey().getBytes(UTF_8)));
  }

  private static int getBucketNumber(int hash) {
    return (hash ^ hash >>> 16) & (BUCKET_COUNT - 1);
  }

  /** FNV-1a, which yields the hashes of all prefixes in one pass. */
  private static int computeHash(byte[] bytes) {
    int hash = FNV_OFFSET_BASIS;
    for (byte value : bytes) {
      hash = addToHash(hash, value);
    }
    return hash;
  }

  private static int addToHash(int hash, byte value) {
    return (hash ^ (value & 0xff)) * FNV_PRIME;
  }
}
