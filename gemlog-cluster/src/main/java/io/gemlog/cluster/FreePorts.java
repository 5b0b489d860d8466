package io.gemlog.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports for temporary clusters. */
public final class FreePorts {
  // Below Linux's ephemeral range, so no outgoing connection takes the port of a node that is down.
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 200;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free for TCP and UDP. */
  public static int findRange(int portCount) {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPTS, FIRST_PORT, END_PORT - portCount)
        .filter(first -> IntStream.range(first, first + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "found no %d consecutive free ports between %d and %d"
                        .formatted(portCount, FIRST_PORT, END_PORT)));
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
