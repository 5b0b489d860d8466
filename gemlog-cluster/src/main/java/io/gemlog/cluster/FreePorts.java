package io.gemlog.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves unused loopback ports for temporary clusters. Thread-safe.
 *
 * <p>A probe alone is not enough: a port also looks free until its node has started, and while that
 * node is down. So each range is also locked, as the same range of bytes in a file that all of the
 * user's processes share, until this process exits.
 */
public final class FreePorts {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_END_PORT = 32_768;
  private static final int MIN_END_PORT = 8192;
  private static final int MAX_ATTEMPTS = 200;

  /** Never closed, since that would release every lock. */
  private static @Nullable FileChannel lockFile;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free for TCP and UDP. */
  public static synchronized int findRange(int portCount) {
    int endPort = findEndPort();
    int startPort = endPort / 8 * 5;
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        int firstPort = ThreadLocalRandom.current().nextInt(startPort, endPort - portCount);
        if (tryReserve(firstPort, portCount)) {
          return firstPort;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException(
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, startPort, endPort));
  }

  private static boolean tryReserve(int firstPort, int portCount) throws IOException {
    FileLock lock;
    try {
      lock = getLockFile().tryLock(firstPort, portCount, /* shared= */ false);
    } catch (OverlappingFileLockException reservedByThisProcess) {
      return false;
    }
    if (lock != null
        && !IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree)) {
      lock.release();
    }
    return lock != null && lock.isValid();
  }

  private static FileChannel getLockFile() throws IOException {
    if (lockFile == null) {
      String name = "gemlog-ports-" + System.getProperty("user.name") + ".lock";
      lockFile =
          FileChannel.open(
              Path.of(System.getProperty("java.io.tmpdir"), name),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
    }
    return lockFile;
  }

  /** Stays below the ephemeral range, where a connection may take the port of a stopped node. */
  private static int findEndPort() {
    try {
      String range = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst();
      int firstEphemeralPort = Integer.parseInt(range.replaceFirst("\\s.*", ""));
      return Math.clamp(firstEphemeralPort, MIN_END_PORT, DEFAULT_END_PORT);
    } catch (IOException notLinux) {
      return DEFAULT_END_PORT;
    }
  }

  private static boolean isFree(int port) {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.ofLiteral(ClusterLayout.HOST), port);
    try (ServerSocket tcpSocket = new ServerSocket();
        var _ = new DatagramSocket(address)) {
      tcpSocket.bind(address);
      return true;
    } catch (IOException portInUse) {
      return false;
    }
  }
}
