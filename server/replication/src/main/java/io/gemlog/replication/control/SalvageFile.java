package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest salvage of each shard that had to wait for this disk, and so left out none of its
 * commits. Without the file, the server may only report a loss that did not occur. Owned by the
 * event loop.
 */
public final class SalvageFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageFile.class);
  private static final String FILE_NAME = "salvages";

  private record Participation(int shard, long sealEpoch, long incarnation) {
    void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard).writeVarLong(sealEpoch).writeVarLong(incarnation);
    }

    static Participation readFrom(ByteReader reader) {
      return new Participation(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  private final Map<Integer, Participation> participationsByShard = new TreeMap<>();
  private final FrameFile file;
  private final DeferredTask writeTask;
  private boolean changed;
  private boolean writeFailed;

  /** Loads the file, blocking. */
  public SalvageFile(NodeContext node) {
    file = new FrameFile(node.loop(), node.disk(), FILE_NAME, this::onWriteFailure);
    writeTask = new DeferredTask(node.loop(), this::writeContents);
    try {
      for (ByteReader frame : FrameFile.readFrames(node.disk(), FILE_NAME)) {
        frame
            .readList(Participation::readFrom)
            .forEach(stored -> participationsByShard.put(stored.shard(), stored));
      }
    } catch (MalformedDataException | IOException e) {
      LOGGER.error("Cannot read file={}, and continuing without it: {}", FILE_NAME, e.getMessage());
    }
  }

  /** Starts to store that the salvage in {@code sealEpoch} waits for {@code self}. */
  public void recordSalvage(int shard, long sealEpoch, Member self) {
    participationsByShard.put(shard, new Participation(shard, sealEpoch, self.incarnation()));
    changed = true;
    writeTask.request();
  }

  /** Returns false also if {@code self} was declared lost since, which ends the salvage's wait. */
  public boolean hasSupplied(int shard, long sealEpoch, ServerInfo self) {
    Participation latest = participationsByShard.get(shard);
    return latest != null
        && latest.sealEpoch() == sealEpoch
        && latest.incarnation() >= self.trustedSinceIncarnation();
  }

  public boolean isWriting() {
    return changed || !(file.isDurable() || writeFailed);
  }

  private void writeContents() {
    changed = false;
    writeFailed = false;
    file.replaceContents(
        writer -> writer.writeList(participationsByShard.values(), Participation::writeTo));
  }

  private void onWriteFailure(IOException cause) {
    writeFailed = true;
    LOGGER.warn("Cannot write file={}: {}", FILE_NAME, cause.getMessage());
  }
}
