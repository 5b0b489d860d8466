package io.gemlog.storage.index;

import io.gemlog.protocol.LogName;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Comparator;

/**
 * Computes SipHash-1-3 with a 128-bit output. The key never leaves the disk, so unlike with {@link
 * LogName#getHash}, clients cannot construct collisions.
 */
public record NameHasher(long key0, long key1) {
  /** The first 96 bits of a name's hash, which identify the log in the index. */
  public record Fingerprint(long high, int low) {
    /** That of the home slots in a {@link LogIndex}. */
    static final Comparator<Fingerprint> ORDER =
        (first, second) ->
            first.high == second.high
                ? Integer.compare(first.low, second.low)
                : Long.compareUnsigned(first.high, second.high);
  }

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int FINALIZATION_ROUNDS = 3;

  public Fingerprint computeFingerprint(LogName name) {
    LogName.KeyedHash hash = name.findKeyedHash(this);
    if (hash == null) {
      hash = computeHash(name);
    }
    return new Fingerprint(hash.high(), hash.low());
  }

  /** Makes {@link #computeFingerprint} cheap for this instance of the name. */
  public void cacheFingerprint(LogName name) {
    if (name.findKeyedHash(this) == null) {
      name.cacheKeyedHash(computeHash(name));
    }
  }

  private LogName.KeyedHash computeHash(LogName name) {
    byte[] bytes = name.getBytes();
    State state = new State(key0, key1);
    int offset = 0;
    for (; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
      state.compressWord((long) LONGS.get(bytes, offset));
    }
    state.compressWord((long) bytes.length << 56 | name.getTrailingBytes());
    state.v2 ^= 0xee;
    long high = state.finalizeWord();
    state.v1 ^= 0xdd;
    return new LogName.KeyedHash(this, high, (int) state.finalizeWord());
  }

  private static final class State {
    long v0;
    long v1;
    long v2;
    long v3;

    State(long key0, long key1) {
      v0 = key0 ^ 0x736f6d6570736575L;
      v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
      v2 = key0 ^ 0x6c7967656e657261L;
      v3 = key1 ^ 0x7465646279746573L;
    }

    void compressWord(long word) {
      v3 ^= word;
      runRound();
      v0 ^= word;
    }

    long finalizeWord() {
      for (int round = 0; round < FINALIZATION_ROUNDS; round++) {
        runRound();
      }
      return v0 ^ v1 ^ v2 ^ v3;
    }

    private void runRound() {
      v0 += v1;
      v2 += v3;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 = Long.rotateLeft(v0, 32) + v3;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 = Long.rotateLeft(v2, 32);
    }
  }
}
