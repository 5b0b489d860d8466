package io.gemlog.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves unused loopback ports for temporary clusters. Thread-safe.
 *
 * <p>A probe alone is not enough: a port also looks free until its node has started, and while that
 * node is down. So each block of ports has a lock, which is a UDP port below the first block. This
 * process keeps it bound until it exits.
 */
public final class FreePorts {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_END_PORT = 32_768;
  private static final int MIN_END_PORT = 8192;
  private static final int MAX_ATTEMPTS = 200;

  private static final int BLOCK_PORTS = 32;

  /** An unreachable socket would be closed by the collector. */
  private static final List<DatagramSocket> HELD_LOCKS = new ArrayList<>();

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free for TCP and UDP. */
  public static synchronized int findRange(int portCount) {
    int endPort = findEndPort();
    int startPort = endPort / 8 * 5;
    int blockCount = Math.ceilDiv(portCount, BLOCK_PORTS);
    int choiceCount = (endPort - startPort) / BLOCK_PORTS - blockCount + 1;
    for (int attempt = 0; attempt < MAX_ATTEMPTS && choiceCount > 0; attempt++) {
      int firstBlock = ThreadLocalRandom.current().nextInt(choiceCount);
      int firstPort = startPort + firstBlock * BLOCK_PORTS;
      List<DatagramSocket> locks =
          IntStream.range(firstBlock, firstBlock + blockCount)
              .mapToObj(block -> tryLock(startPort - 1 - block))
              .filter(Objects::nonNull)
              .toList();
      if (locks.size() == blockCount
          && IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree)) {
        HELD_LOCKS.addAll(locks);
        return firstPort;
      }
      locks.forEach(DatagramSocket::close);
    }
    throw new IllegalStateException(
        "found no %d consecutive free ports between %d and %d"
            .formatted(portCount, startPort, endPort));
  }

  private static @Nullable DatagramSocket tryLock(int lockPort) {
    try {
      return new DatagramSocket(lockPort, InetAddress.ofLiteral(ClusterLayout.HOST));
    } catch (IOException locked) {
      return null;
    }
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
