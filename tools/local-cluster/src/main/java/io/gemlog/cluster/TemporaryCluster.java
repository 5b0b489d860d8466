package io.gemlog.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A {@link LocalCluster} whose processes and files are removed on close or when the JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::removeCluster, "gemlog-cluster-cleanup");

  private TemporaryCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts a cluster with default options, on free ports and in the temporary directory. */
  public static TemporaryCluster start(int serverCount, int controllerCount) throws IOException {
    return start(
        Path.of(System.getProperty("java.io.tmpdir")),
        ClusterLayout.onFreePorts(serverCount, controllerCount),
        new LaunchOptions());
  }

  /** Starts a cluster in a new subdirectory of {@code parentDirectory}. */
  public static TemporaryCluster start(
      Path parentDirectory, ClusterLayout layout, LaunchOptions options) throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "gemlog-");
    TemporaryCluster temporary =
        new TemporaryCluster(LocalCluster.create(directory, layout, options));
    Runtime.getRuntime().addShutdownHook(temporary.shutdownHook);
    try {
      temporary.cluster.start();
      return temporary;
    } catch (IOException | RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    removeCluster();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException alreadyShuttingDown) {
      // The hook runs, and finds nothing left to remove.
    }
  }

  /** A node that is still starting has no pid file, but it is a child of this process. */
  private void killStartingNodes() {
    String prefix = LocalNode.MARKER_OPTION + cluster.getDirectory() + File.separator;
    ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains(prefix))
        .filter(ProcessHandle::destroyForcibly)
        .forEach(child -> child.onExit().join());
  }

  private synchronized void removeCluster() {
    if (!Files.exists(cluster.getDirectory())) {
      return;
    }
    try {
      cluster.kill();
      killStartingNodes();
      Directories.deleteTree(cluster.getDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
