package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The frames of {@link Storage#writeViewFrame}, oldest first. */
final class ViewFrames {
  private final List<byte[]> frames;

  ViewFrames(List<byte[]> frames) {
    this.frames = new ArrayList<>(frames);
  }

  List<byte[]> getFrames() {
    return List.copyOf(frames);
  }

  void addFrame(byte[] frame, boolean replacesAll) {
    if (replacesAll) {
      frames.clear();
    }
    frames.add(frame);
  }

  /** Applies one entry of the write-ahead log. */
  void readEntry(ByteReader reader) {
    addFrame(reader.readBytes(), reader.readBoolean());
  }

  static void writeEntry(byte[] frame, boolean replacesAll, ByteWriter writer) {
    writer.writeBytes(frame).writeBoolean(replacesAll);
  }
}
