package io.gemlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link BootMarker}: a mapped file in a private directory of a tmpfs. The file has
 * the values, and then the path of its data directory. Losing it is always safe, and counts as a
 * reboot.
 */
final class MappedBootMarker implements BootMarker {
  static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  private static final Logger LOGGER = LoggerFactory.getLogger(MappedBootMarker.class);
  private static final int VALUES_BYTES = VALUE_COUNT * Long.BYTES;
  private static final VarHandle VALUE =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer values;

  private MappedBootMarker(ByteBuffer values) {
    this.values = values;
  }

  /**
   * Returns the marker of {@code dataDirectory}, a real path that the caller has locked, and
   * deletes the markers of directories that no longer exist. If {@code tmpfsDirectory} is unusable,
   * the marker ends with the process.
   */
  static BootMarker open(Path tmpfsDirectory, Path dataDirectory) {
    try {
      Path markerDirectory = createMarkerDirectory(tmpfsDirectory);
      deleteObsoleteMarkers(markerDirectory);
      return new MappedBootMarker(mapMarker(markerDirectory, dataDirectory));
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot keep a boot marker in directory={}, so each crash counts as a reboot: {}",
          tmpfsDirectory,
          e.toString());
      return BootMarker.createInMemory();
    }
  }

  private static Path createMarkerDirectory(Path tmpfsDirectory) throws IOException {
    // On a disk, outdated values could survive a reboot.
    String type = Files.getFileStore(tmpfsDirectory).type();
    if (!type.equals("tmpfs")) {
      throw new IOException("fileSystemType=" + type + " is not tmpfs");
    }
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    Path directory = tmpfsDirectory.resolve("gemlog-" + user.getName());
    PrivateFiles.createDirectories(directory);
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.owner().equals(user)
        || !PosixFilePermissions.toString(attributes.permissions()).equals("rwx------")) {
      throw new IOException(
          "path=%s is not a directory of user=%s with mode 0700".formatted(directory, user));
    }
    return directory;
  }

  private static void deleteObsoleteMarkers(Path markerDirectory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(markerDirectory)) {
      for (Path file : files) {
        byte[] contents = readMarker(file);
        // A shorter file is being written by another process.
        if (contents.length > VALUES_BYTES && isObsolete(contents)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private static boolean isObsolete(byte[] contents) {
    try {
      return Files.notExists(
          Path.of(new String(contents, VALUES_BYTES, contents.length - VALUES_BYTES, UTF_8)));
    } catch (InvalidPathException e) {
      return true;
    }
  }

  private static byte[] readMarker(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  /**
   * Copies the values to a new file, so that no two processes write to one, even if containers that
   * share the tmpfs use the same path for different directories. Writing the file allocates its
   * page, so a later store cannot fail on a full tmpfs.
   */
  private static ByteBuffer mapMarker(Path markerDirectory, Path dataDirectory) throws IOException {
    byte[] path = dataDirectory.toString().getBytes(UTF_8);
    Path file = markerDirectory.resolve(UUID.nameUUIDFromBytes(path).toString());
    byte[] previous = readMarker(file);
    ByteBuffer contents = ByteBuffer.allocate(VALUES_BYTES + path.length).put(VALUES_BYTES, path);
    if (previous.length == contents.capacity()) {
      contents.put(0, previous, 0, VALUES_BYTES);
    }
    Path temporaryFile = Files.createTempFile(markerDirectory, null, null);
    try (FileChannel channel = PrivateFiles.openFile(temporaryFile)) {
      while (contents.hasRemaining()) {
        channel.write(contents);
      }
      ByteBuffer values = channel.map(FileChannel.MapMode.READ_WRITE, 0, VALUES_BYTES);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      return values;
    } catch (IOException e) {
      // This process will write to the disk without updating the previous values.
      Files.deleteIfExists(file);
      Files.deleteIfExists(temporaryFile);
      throw e;
    }
  }

  @Override
  public long getValue(int index) {
    return (long) VALUE.getVolatile(values, index * Long.BYTES);
  }

  @Override
  public void setValue(int index, long value) {
    VALUE.setVolatile(values, index * Long.BYTES, value);
  }
}
