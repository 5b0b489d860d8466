package io.gemlog.storage.run;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.io.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The sections of a run. They stay encoded, since a server has one for each run and replica, and
 * their objects took more than 10 bytes per idle log. It is immutable.
 */
public final class RunFooter {
  public final Extent extent;

  /** Runs of one level are of similar size, and are merged into one of the next level. */
  public final int level;

  /** The format of the blocks: 1 or 2. */
  final int blockFormat;

  /** Whether the summaries have timestamps, as they do from format 3. */
  public final boolean hasTimestamps;

  private final byte[] encoded;
  private final long[] replicaIds;
  private final long[] firstHashes;
  private final long[] minSequences;

  /** The offset of the first chunk's timestamp, which those of all sections follow. */
  private final int timestampsOffset;

  /** For each section, the offsets of its size, of each of its summaries and of its resets. */
  private final int[] offsets;

  /** At the index of each summary's offset, the top 31 bits of the hash of its last name. */
  private final int[] hashPrefixes;

  /** For each section and for the end, its first index in {@link #offsets}. */
  private final int[] firstIndexes;

  /** Validates what {@link #encode} returned. */
  RunFooter(Extent extent, byte[] encoded) {
    this.extent = extent;
    this.encoded = encoded;
    ByteReader reader = new ByteReader(encoded);
    level = reader.readVarInt();
    replicaIds = new long[reader.readCount()];
    firstIndexes = new int[replicaIds.length + 1];
    minSequences = new long[replicaIds.length];
    Arrays.fill(minSequences, Long.MAX_VALUE);
    IntArrayList fieldOffsets = new IntArrayList();
    for (int index = 0; index < replicaIds.length; index++) {
      replicaIds[index] = reader.readVarLong();
      fieldOffsets.addInt(reader.getOffset());
      reader.readVarLong();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        fieldOffsets.addInt(reader.getOffset());
        Summary.readFrom(reader, Summary.UNKNOWN_TIMESTAMP);
      }
      fieldOffsets.addInt(reader.getOffset());
      Extent.readFrom(reader);
      firstIndexes[index + 1] = fieldOffsets.size();
    }
    offsets = fieldOffsets.toIntArray();
    blockFormat = reader.hasRemaining() ? 2 : 1;
    firstHashes = new long[replicaIds.length];
    Arrays.setAll(firstHashes, _ -> blockFormat == 1 ? 0 : reader.readLong());
    timestampsOffset = SummaryList.skipTimestamps(reader, countChunksBefore(replicaIds.length));
    hasTimestamps = timestampsOffset != SummaryList.NO_TIMESTAMPS;
    hashPrefixes = new int[offsets.length];
    for (int index = 0; index < replicaIds.length; index++) {
      int field = firstIndexes[index];
      for (Summary chunk : getSection(index).chunks()) {
        hashPrefixes[++field] = getHashPrefix(chunk.lastKey().name());
        minSequences[index] = Math.min(minSequences[index], chunk.minSequence());
      }
    }
  }

  /** The {@code sections} are in the order of their replica ids. */
  static byte[] encode(int level, List<Run.Section> sections) {
    return ByteWriter.encode(
        writer -> {
          writer.writeVarLong(level).writeVarLong(sections.size());
          for (Run.Section section : sections) {
            writer.writeVarLong(section.replicaId()).writeVarLong(section.sizeBytes());
            section.resets().writeTo(writer.writeList(section.chunks(), Summary::writeTo));
          }
          sections.forEach(section -> writer.writeLong(section.firstHash()));
          sections.forEach(section -> Summary.writeTimestamps(section.chunks(), writer));
        });
  }

  /** The caller must not change the result. */
  public byte[] getEncoding() {
    return encoded;
  }

  public List<Long> getReplicaIds() {
    return Arrays.stream(replicaIds).boxed().toList();
  }

  public Run.@Nullable Section findSection(long replicaId) {
    int index = Arrays.binarySearch(replicaIds, replicaId);
    return index < 0 ? null : getSection(index);
  }

  /** Returns the section, unless it starts after {@code hash} or after {@code maxSequence}. */
  public Run.@Nullable Section findSection(long replicaId, long hash, long maxSequence) {
    int index = Arrays.binarySearch(replicaIds, replicaId);
    return index < 0
            || minSequences[index] > maxSequence
            || Long.compareUnsigned(firstHashes[index], hash) > 0
        ? null
        : getSection(index);
  }

  /**
   * Returns whether a chunk ends with a change of the log, at or after the first requested entry.
   */
  public boolean hasChunkEndingIn(long replicaId, EntryRequest request) {
    int index = Arrays.binarySearch(replicaIds, replicaId);
    if (index < 0
        || Arrays.binarySearch(
                hashPrefixes,
                firstIndexes[index] + 1,
                firstIndexes[index + 1] - 1,
                getHashPrefix(request.name()))
            < 0) {
      return false;
    }
    List<Summary> chunks = getSection(index).chunks();
    int chunkIndex =
        BinarySearch.findBoundary(
            0, chunks.size(), probe -> request.isBefore(chunks.get(probe).lastKey()));
    return chunkIndex < chunks.size()
        && chunks.get(chunkIndex).lastKey().name().equals(request.name());
  }

  List<Run.Section> getSections() {
    return IntStream.range(0, replicaIds.length).mapToObj(this::getSection).toList();
  }

  private Run.Section getSection(int index) {
    int first = firstIndexes[index];
    int last = firstIndexes[index + 1] - 1;
    return new Run.Section(
        replicaIds[index],
        openField(first).readVarLong(),
        firstHashes[index],
        new SummaryList(
            encoded,
            offsets,
            first + 1,
            last - first - 1,
            hasTimestamps
                ? timestampsOffset + Long.BYTES * countChunksBefore(index)
                : SummaryList.NO_TIMESTAMPS),
        Extent.readFrom(openField(last)));
  }

  /** Two offsets of each section are not those of a summary. */
  private int countChunksBefore(int sectionIndex) {
    return firstIndexes[sectionIndex] - 2 * sectionIndex;
  }

  private static int getHashPrefix(LogName name) {
    return (int) (name.getHash() >>> (Integer.SIZE + 1));
  }

  private ByteReader openField(int index) {
    return new ByteReader(encoded, offsets[index], encoded.length - offsets[index]);
  }
}
