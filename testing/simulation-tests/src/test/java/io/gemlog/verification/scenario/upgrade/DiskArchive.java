package io.gemlog.verification.scenario.upgrade;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import io.gemlog.verification.cluster.ClusterNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A zip file among the test resources, with one directory of files for each node. */
record DiskArchive(String resourceName) {
  /** Writes the files of {@code node} to its empty disk, and leaves its machine without power. */
  void extractDisk(ClusterNode node) {
    Disk disk = node.getMachine().startProcess().getDisk();
    String prefix = node + "/";
    try (ZipInputStream zip =
        new ZipInputStream(DiskArchive.class.getResourceAsStream(resourceName))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.getName().startsWith(prefix) && !entry.isDirectory()) {
          DiskFile file = disk.openFile(entry.getName().substring(prefix.length()));
          file.write(0, ByteBuffer.wrap(zip.readAllBytes()));
          file.sync();
        }
      }
      disk.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    node.getMachine().losePower();
  }
}
