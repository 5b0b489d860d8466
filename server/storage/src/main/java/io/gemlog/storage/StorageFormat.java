package io.gemlog.storage;

import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.Disk;
import io.gemlog.storage.checkpoint.Identity;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;

/** Inspects the format of a data directory, without changing it. */
public final class StorageFormat {
  private StorageFormat() {}

  /**
   * Returns whether {@link DiskStorage#open} would migrate {@code disk} from an earlier release.
   */
  public static boolean needsMigration(Disk disk) throws IOException {
    DataDirectory directory = new DataDirectory(disk, /* minFreeBytes= */ 0);
    try {
      return directory.readFile(DataDirectory.IDENTITY).readInt() < Identity.FORMAT_VERSION;
    } catch (CorruptFileException | MalformedDataException _) {
      return false; // The disk is empty, or opens as a damaged one.
    }
  }
}
