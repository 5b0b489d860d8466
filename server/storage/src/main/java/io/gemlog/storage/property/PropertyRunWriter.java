package io.gemlog.storage.property;

import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds changes in key order into one of the {@link PropertyRuns}. Owned by one worker. */
public final class PropertyRunWriter {
  private static final int BLOCK_BYTES = 4 << 10;

  /** Updates keep the keys that they remove, so no limit of a log bounds their size. */
  private static final int MAX_UPDATE_BYTES = 1 << 20;

  private final DataDirectory directory;
  private final PropertyPatch initialPatch;
  private @Nullable RunWriter writer;
  private @Nullable StoreKey lastKey;
  private PropertyPatch patch;

  /** The {@code oldest} run needs no record of what was removed. */
  public PropertyRunWriter(DataDirectory directory, boolean oldest) {
    this.directory = directory;
    initialPatch = oldest ? PropertyPatch.REMOVE_ALL : PropertyPatch.NONE;
    patch = initialPatch;
  }

  public void addChange(EncodedChange change) throws IOException {
    if ((lastKey != null && !lastKey.name().equals(change.key().name()))
        || (!patch.replaces() && patch.properties().estimateBytes() > MAX_UPDATE_BYTES)) {
      writePatch();
    }
    lastKey = change.key();
    patch = patch.addChange(change.decodeChange());
  }

  /** Assigns the changes added since the last call to {@code replicaId}. */
  public void finishSection(long replicaId) throws IOException {
    writePatch();
    if (writer != null) {
      writer.finishSection(replicaId);
    }
  }

  /** Returns the run, or none if it would be empty. */
  public List<Run> finishRun() throws IOException {
    return writer == null ? List.of() : List.of(writer.finishRun(0));
  }

  public void deleteOutput() throws IOException {
    if (writer != null) {
      directory.deleteFile(writer.getName());
    }
  }

  private void writePatch() throws IOException {
    if (lastKey != null && !patch.equals(initialPatch)) {
      if (writer == null) {
        writer =
            new RunWriter(
                directory, DataDirectory.PROPERTIES_PREFIX, new RunWriter.Options(BLOCK_BYTES));
      }
      writer.addChange(EncodedChange.of(lastKey.sequence(), patch.toChange(lastKey.name())));
    }
    patch = initialPatch;
  }
}
