package io.gemlog.cluster;

import io.gemlog.cluster.NodeId.Role;
import java.io.File;
import java.nio.file.Path;

/** The JVM's ahead-of-time caches, which {@code gemlog cluster train} stores beside the jars. */
public final class AotCache {
  private AotCache() {}

  /** Returns the file for nodes of {@code role}, as the launch script names it. */
  public static Path getPath(String classPath, Role role) {
    String firstElement = classPath.split(File.pathSeparator, 2)[0];
    return Path.of(firstElement).toAbsolutePath().resolveSibling(role + ".aot");
  }

  /** Returns the file that a node of {@link LaunchOptions#recordAotCaches} writes when it stops. */
  public static Path getRecordingPath(Path dataDirectory) {
    return dataDirectory.resolveSibling("recording.aot");
  }
}
