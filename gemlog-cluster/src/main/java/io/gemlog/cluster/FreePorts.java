package io.gemlog.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports for temporary clusters. */
public final class FreePorts {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_END_PORT = 32_768;
  private static final int MIN_END_PORT = 8192;
  private static final int MAX_ATTEMPTS = 200;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free for TCP and UDP. */
  public static int findRange(int portCount) {
    int endPort = findEndPort();
    int firstPort = endPort / 8 * 5;
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPTS, firstPort, endPort - portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "found no %d consecutive free ports between %d and %d"
                        .formatted(portCount, firstPort, endPort)));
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
