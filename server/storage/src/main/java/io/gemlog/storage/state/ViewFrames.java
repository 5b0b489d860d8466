package io.gemlog.storage.state;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/** The frames of {@link Storage#writeViewFrame}, oldest first. */
public final class ViewFrames {
  private final List<byte[]> frames;

  ViewFrames(List<byte[]> frames) {
    this.frames = new ArrayList<>(frames);
  }

  public List<byte[]> getFrames() {
    return List.copyOf(frames);
  }

  public void addFrame(byte[] frame, boolean replacesAll) {
    if (replacesAll) {
      frames.clear();
    }
    frames.add(frame);
  }

  /** Applies one entry of the write-ahead log. */
  public void readEntry(ByteReader reader) {
    addFrame(reader.readBytes(), reader.readBoolean());
  }

  public static void writeEntry(byte[] frame, boolean replacesAll, ByteWriter writer) {
    writer.writeBytes(frame).writeBoolean(replacesAll);
  }
}
