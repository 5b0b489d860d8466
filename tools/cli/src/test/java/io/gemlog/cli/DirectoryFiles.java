package io.gemlog.cli;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Lists, compares and archives the files below a directory. */
public final class DirectoryFiles {
  private DirectoryFiles() {}

  public static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Returns the bytes of each file, in hexadecimal. */
  public static Map<Path, String> readContents(Path root) throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    for (Path file : listFiles(root)) {
      contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
    }
    return contents;
  }

  /** Writes a zip file. It fails if {@code archive} already has one of the files. */
  public static void createArchive(Path sourceDirectory, Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      copyFiles(sourceDirectory, zip.getPath("/"));
    }
  }

  public static void extractArchive(Path archive, Path targetDirectory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyFiles(zip.getPath("/"), targetDirectory);
    }
  }

  private static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
    for (Path source : listFiles(sourceDirectory)) {
      Path target = targetDirectory.resolve(sourceDirectory.relativize(source).toString());
      Files.createDirectories(target.getParent());
      Files.copy(source, target);
    }
  }
}
