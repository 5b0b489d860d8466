package io.gemlog.bench.cold;

import io.gemlog.bench.workload.EntrySizes;
import io.gemlog.protocol.Entry;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A log whose incompressible entries follow from its name, so that a reader needs no copy. */
record Document(String name, int entryCount, EntrySizes sizes) {
  Iterator<byte[]> generatePayloads() {
    SplittableRandom random = new SplittableRandom(name.hashCode());
    return Stream.generate(
            () -> {
              byte[] payload = new byte[sizes.sampleBytes(random)];
              random.nextBytes(payload);
              return payload;
            })
        .limit(entryCount)
        .iterator();
  }

  boolean matchesEntries(List<Entry> entries) {
    return entries.size() == entryCount
        && IntStream.range(0, entryCount).allMatch(i -> entries.get(i).number() == i + 1)
        && matchesBytes(entries.stream().map(Entry::data).toList());
  }

  /** Returns whether the concatenated {@code parts} are the concatenated entries. */
  boolean matchesBytes(List<byte[]> parts) {
    return computeChecksum(parts.iterator()) == computeChecksum(generatePayloads());
  }

  private static long computeChecksum(Iterator<byte[]> parts) {
    CRC32C checksum = new CRC32C();
    parts.forEachRemaining(checksum::update);
    return checksum.getValue();
  }
}
