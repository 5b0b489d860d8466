package io.gemlog.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.bench.workload.Hashes;
import io.gemlog.protocol.Entry;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/**
 * What the clients of one run observed. Thread-safe.
 *
 * <p>An entry is {@link #MARKER}, its due time in hexadecimal, and filler. A log's checksum sums a
 * hash of each entry's number and due time, so a lost, repeated or misplaced entry changes it.
 */
final class Ledger {
  static final int ENTRY_BYTES = 256;
  static final int TIME_DIGITS = 16;
  static final byte MARKER = '#';
  static final AsciiString LAST_ENTRY_HEADER = AsciiString.cached("gemlog-last-entry");

  final Recorder appendMicros = new Recorder(3);
  final Recorder deliveryMicros = new Recorder(3);
  final LongAdder errorCount = new LongAdder();
  private final AtomicLongArray checksums;

  Ledger(int logCount) {
    checksums = new AtomicLongArray(logCount);
  }

  static String getLogName(int logIndex) {
    return "http/" + logIndex;
  }

  static String getLogPath(int logIndex) {
    return "/v1/stream/" + getLogName(logIndex);
  }

  static byte[] encodeEntry(long dueNanos) {
    byte[] entry = new byte[ENTRY_BYTES];
    Arrays.fill(entry, (byte) 'x');
    entry[0] = MARKER;
    System.arraycopy(
        HexFormat.of().toHexDigits(dueNanos).getBytes(US_ASCII), 0, entry, 1, TIME_DIGITS);
    return entry;
  }

  static long hashEntry(long entryNumber, long dueNanos) {
    return Hashes.hashPair(entryNumber, dueNanos);
  }

  static long hashEntry(Entry entry) {
    return hashEntry(
        entry.number(),
        HexFormat.fromHexDigitsToLong(new String(entry.data(), 1, TIME_DIGITS, US_ASCII)));
  }

  static void recordLatency(Recorder recorder, long dueNanos) {
    recorder.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
  }

  void recordAppend(int logIndex, long entryNumber, long dueNanos) {
    checksums.addAndGet(logIndex, hashEntry(entryNumber, dueNanos));
    recordLatency(appendMicros, dueNanos);
  }

  long getChecksum(int logIndex) {
    return checksums.get(logIndex);
  }
}
