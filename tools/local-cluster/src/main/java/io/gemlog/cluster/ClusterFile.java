package io.gemlog.cluster;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Properties;

/** The contents of the file that makes a directory a local cluster. */
record ClusterFile(String clusterId, ClusterLayout layout, boolean bootstrapped) {
  static final String NAME = "cluster.properties";

  static ClusterFile readFrom(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
      return new ClusterFile(
          getValue(properties, "cluster-id"),
          new ClusterLayout(
              Integer.parseInt(getValue(properties, "servers")),
              Integer.parseInt(getValue(properties, "controllers")),
              Integer.parseInt(getValue(properties, "shards")),
              Integer.parseInt(getValue(properties, "base-port"))),
          Boolean.parseBoolean(getValue(properties, "bootstrapped")));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is invalid: " + e.getMessage(), e);
    }
  }

  /** Replaces the file atomically. */
  void writeTo(Path directory) throws IOException {
    String text =
        """
        cluster-id=%s
        servers=%s
        controllers=%s
        shards=%s
        base-port=%s
        bootstrapped=%s
        """
            .formatted(
                clusterId,
                layout.serverCount(),
                layout.controllerCount(),
                layout.shardCount(),
                layout.basePort(),
                bootstrapped);
    Path temporaryFile = Files.createTempFile(directory, NAME, ".tmp");
    Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, directory.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String getValue(Properties properties, String key) {
    String value = properties.getProperty(key);
    if (value == null) {
      throw new IllegalArgumentException("key " + key + " is missing");
    }
    return value.strip();
  }
}
