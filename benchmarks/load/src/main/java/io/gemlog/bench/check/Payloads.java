package io.gemlog.bench.check;

import io.gemlog.bench.workload.EntrySizes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/**
 * Entries that describe themselves, so that a reader needs no copy to check one. Thread-safe.
 *
 * <pre>
 * checksum of the rest (4) | hash of the log name (4) | run id (4) | append id (8)
 *   | due time in nanoseconds (8) | incompressible filler
 * </pre>
 */
public final class Payloads {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int NAME_HASH_OFFSET = 4;
  private static final int RUN_ID_OFFSET = 8;
  private static final int APPEND_ID_OFFSET = 12;
  private static final int DUE_NANOS_OFFSET = 20;
  private static final int SETUP_RUN_ID = 0;

  private final byte[] filler = new byte[2 * EntrySizes.MAX_BYTES];
  private final int runId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

  public Payloads() {
    new SplittableRandom(runId).nextBytes(filler);
  }

  /** Returns a random positive number that tells this run's entries and logs from earlier ones. */
  public int getRunId() {
    return runId;
  }

  /** Returns the payload of a timed append. */
  public byte[] createPayload(String name, int size, long appendId, long dueNanos) {
    byte[] payload = createWithoutChecksum(name, size, runId);
    LONGS.set(payload, APPEND_ID_OFFSET, appendId);
    LONGS.set(payload, DUE_NANOS_OFFSET, dueNanos);
    return addChecksum(payload);
  }

  /** Returns a payload for the history that a log has before the run. */
  public byte[] createSetupPayload(String name, int size) {
    return addChecksum(createWithoutChecksum(name, size, SETUP_RUN_ID));
  }

  private byte[] createWithoutChecksum(String name, int size, int writerRunId) {
    int offset = ThreadLocalRandom.current().nextInt(filler.length - size);
    byte[] payload = Arrays.copyOfRange(filler, offset, offset + size);
    INTS.set(payload, NAME_HASH_OFFSET, name.hashCode());
    INTS.set(payload, RUN_ID_OFFSET, writerRunId);
    return payload;
  }

  private static byte[] addChecksum(byte[] payload) {
    INTS.set(payload, 0, computeChecksum(payload));
    return payload;
  }

  /** Returns whether some run created {@code payload} for the log {@code name}. */
  static boolean isIntact(byte[] payload, String name) {
    return payload.length >= EntrySizes.MIN_BYTES
        && (int) INTS.get(payload, 0) == computeChecksum(payload)
        && (int) INTS.get(payload, NAME_HASH_OFFSET) == name.hashCode();
  }

  boolean isFromThisRun(byte[] payload) {
    return (int) INTS.get(payload, RUN_ID_OFFSET) == runId;
  }

  /** Returns the append id, or 0 if {@code payload} is too short to have one. */
  public static long getAppendId(byte[] payload) {
    return payload.length < EntrySizes.MIN_BYTES ? 0 : (long) LONGS.get(payload, APPEND_ID_OFFSET);
  }

  public static long getDueNanos(byte[] payload) {
    return (long) LONGS.get(payload, DUE_NANOS_OFFSET);
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, NAME_HASH_OFFSET, payload.length - NAME_HASH_OFFSET);
    return (int) checksum.getValue();
  }
}
