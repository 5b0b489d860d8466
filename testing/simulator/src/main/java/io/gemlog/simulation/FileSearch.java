package io.gemlog.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Searches the raw contents of a machine's files. */
public final class FileSearch {
  private FileSearch() {}

  /** Returns the names of the files that contain the ASCII {@code text}. */
  public static List<String> findFilesWith(SimulatedMachine machine, String text) {
    SimulatedDisk disk = machine.getDisk();
    return disk.listFiles().stream()
        .filter(name -> readText(disk.openFile(name)).contains(text))
        .toList();
  }

  private static String readText(SimulatedFile file) {
    ByteBuffer contents = ByteBuffer.allocate(file.getSize());
    try {
      file.read(0, contents);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new String(contents.array(), ISO_8859_1);
  }
}
