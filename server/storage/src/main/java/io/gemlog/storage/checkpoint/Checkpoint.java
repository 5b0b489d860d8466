package io.gemlog.storage.checkpoint;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.index.IndexFile;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.memtable.BufferCursor;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.memtable.Memtable;
import io.gemlog.storage.property.PropertyRunWriter;
import io.gemlog.storage.property.PropertyRuns;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that recovery needs besides the write-ahead log after the image's position.
 *
 * @param runs roughly oldest first; only the speed of reads depends on the order
 * @param indexFiles oldest first
 */
public record Checkpoint(
    ServerImage image, List<Run> runs, List<IndexFile> indexFiles, PropertyRuns propertyRuns) {

  static Checkpoint load(DataDirectory directory) throws IOException {
    ByteReader reader = directory.readFile(DataDirectory.CHECKPOINT);
    ServerImage image = ServerImage.readFrom(reader);
    List<Run> runs = Run.openAll(directory, reader.readList(Run.Reference::readFrom));
    List<IndexFile> indexFiles = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      indexFiles.add(IndexFile.open(directory, reader));
    }
    PropertyRuns propertyRuns = PropertyRuns.open(directory, reader);
    // A checkpoint of version 1 or 2 has no trailer.
    if (reader.hasRemaining()) {
      image = image.readTrailer(reader);
    }
    return new Checkpoint(image, runs, indexFiles, propertyRuns);
  }

  /** Makes this the durable checkpoint. The contents of its files must have been synced. */
  void save(DataDirectory directory) throws IOException {
    directory.replaceFile(DataDirectory.CHECKPOINT, this::writeTo);
  }

  void writeTo(ByteWriter writer) {
    image.writeTo(writer);
    writer.writeList(runs, Run::writeReference);
    writer.writeList(indexFiles, IndexFile::writeReference);
    propertyRuns.writeReferences(writer);
    image.writeTrailer(writer);
  }

  /** Returns a copy that cannot be saved, and keeps no records or sessions in memory. */
  Checkpoint withoutContents() {
    return new Checkpoint(image.withoutContents(), runs, indexFiles, propertyRuns);
  }

  public SortedSet<String> getFileNames() {
    SortedSet<String> names = new TreeSet<>();
    runs.forEach(run -> names.add(run.name()));
    indexFiles.forEach(file -> names.add(file.name()));
    propertyRuns.runs().forEach(run -> names.add(run.name()));
    return names;
  }

  /**
   * Writes a frozen memtable as a run, an index file and any property run, and returns the unsaved
   * checkpoint that adds them.
   *
   * @param nextImage the image taken when {@code memtable} was frozen
   * @param deletions receives an action for each new file, which deletes it
   */
  Checkpoint flushMemtable(
      DataDirectory directory,
      Memtable memtable,
      ServerImage nextImage,
      RunWriter.Options options,
      Consumer<Workers.IoAction> deletions)
      throws IOException {
    SortedMap<Long, ChangeBuffer> buffers = new TreeMap<>(memtable.getBuffers());
    buffers.keySet().retainAll(nextImage.getReplicaIds());
    if (buffers.isEmpty()) {
      return new Checkpoint(nextImage, runs, indexFiles, propertyRuns);
    }
    RunWriter runWriter = new RunWriter(directory, options);
    deletions.accept(() -> directory.deleteFile(runWriter.getName()));
    IndexFile.Builder indexBuilder = new IndexFile.Builder(directory);
    deletions.accept(() -> directory.deleteFile(indexBuilder.getName()));
    PropertyRunWriter propertyWriter = new PropertyRunWriter(directory, /* oldest= */ false);
    deletions.accept(propertyWriter::deleteOutput);
    for (Map.Entry<Long, ChangeBuffer> buffer : buffers.entrySet()) {
      BufferCursor cursor = new BufferCursor(buffer.getValue().takeSnapshot(), _ -> true);
      IndexUpdate.Collector updates = new IndexUpdate.Collector(indexBuilder.getSectionWriter());
      for (EncodedChange change = cursor.seek(_ -> false); change != null; change = cursor.next()) {
        runWriter.addChange(change);
        if (updates.addUpdateOf(change).changesProperties()) {
          propertyWriter.addChange(change);
        }
      }
      runWriter.finishSection(buffer.getKey());
      propertyWriter.finishSection(buffer.getKey());
      indexBuilder.finishSection(buffer.getKey(), buffer.getValue().getLogCount());
    }
    return new Checkpoint(
        nextImage,
        Stream.concat(runs.stream(), Stream.of(runWriter.finishRun(0))).toList(),
        Stream.concat(indexFiles.stream(), Stream.of(indexBuilder.finishFile())).toList(),
        propertyRuns.addRuns(propertyWriter.finishRun()));
  }

  /** Puts {@code output}, unless it is empty, at the index of the last of {@code inputs}. */
  public Checkpoint replaceRuns(List<Run> inputs, Run output) {
    List<String> inputNames = inputs.stream().map(Run::name).toList();
    List<Run> updated = new ArrayList<>();
    for (Run run : runs) {
      if (!inputNames.contains(run.name())) {
        updated.add(run);
      } else if (run.name().equals(inputNames.getLast())
          && !output.footer().getReplicaIds().isEmpty()) {
        updated.add(output);
      }
    }
    return new Checkpoint(image, updated, indexFiles, propertyRuns);
  }

  public Checkpoint addIndexFile(@Nullable IndexFile file) {
    return new Checkpoint(
        image,
        runs,
        Stream.concat(indexFiles.stream(), Stream.ofNullable(file)).toList(),
        propertyRuns);
  }

  /** Replaces the oldest {@code inputCount} index files. */
  public Checkpoint replaceIndexFiles(int inputCount, IndexFile output) {
    return new Checkpoint(
        image,
        runs,
        Stream.concat(Stream.of(output), indexFiles.stream().skip(inputCount)).toList(),
        propertyRuns);
  }

  public Checkpoint withPropertyRuns(PropertyRuns replacement) {
    return new Checkpoint(image, runs, indexFiles, replacement);
  }
}
