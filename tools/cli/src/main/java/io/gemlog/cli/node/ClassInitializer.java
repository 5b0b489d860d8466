package io.gemlog.cli.node;

import io.gemlog.protocol.message.Message;
import io.gemlog.replication.Replicator;
import io.gemlog.server.DataServer;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Initializes the classes of a data server before its hot paths are compiled. The JIT compiles the
 * use of an uninitialized class as a trap, so a failover, which is the first use of many, would
 * discard the compiled paths just when a backlog waits. See journal/measured-failover.md.
 */
final class ClassInitializer {
  private static final String SUFFIX = ".class";

  private ClassInitializer() {}

  static void initializeServerClasses() throws IOException {
    for (Class<?> type :
        List.of(Message.class, Storage.class, Replicator.class, DataServer.class)) {
      initializeModule(type);
    }
  }

  /** Initializes every class in the jar or directory of {@code type}. */
  private static void initializeModule(Class<?> type) throws IOException {
    try {
      Path location = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
      for (String name : listClassNames(location)) {
        Class.forName(name, /* initialize= */ true, type.getClassLoader());
      }
    } catch (URISyntaxException | ClassNotFoundException e) {
      throw new IOException("cannot load the classes beside " + type.getName(), e);
    }
  }

  private static List<String> listClassNames(Path location) throws IOException {
    if (!Files.isDirectory(location)) {
      try (FileSystem jar = FileSystems.newFileSystem(location)) {
        return listClassNames(jar.getPath("/"));
      }
    }
    String separator = location.getFileSystem().getSeparator();
    try (Stream<Path> files = Files.walk(location.resolve("io").resolve("gemlog"))) {
      return files
          .map(file -> location.relativize(file).toString().replace(separator, "."))
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()))
          .toList();
    }
  }
}
