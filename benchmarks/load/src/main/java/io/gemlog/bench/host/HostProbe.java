package io.gemlog.bench.host;

import io.gemlog.bench.result.HostFacts;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures the floor under a save: the disk's sync latency and the network's round trip. */
public final class HostProbe {
  private static final int BLOCK_BYTES = 4096;
  private static final int SYNC_COUNT = 101;
  private static final int ECHO_COUNT = 1001;
  private static final int CONNECT_COUNT = 11;
  private static final int SOCKET_TIMEOUT_MILLIS = 5000;

  @FunctionalInterface
  private interface Probe {
    void run(int index) throws IOException;
  }

  private HostProbe() {}

  /**
   * Probes the host.
   *
   * @param directory a directory on the servers' disk, if they are local
   * @param servers remote ones are probed with TCP handshakes, local ones stand for loopback
   */
  public static HostFacts probeHost(
      @Nullable Path directory, List<Address> servers, int machineCores, int pinnedServerCores)
      throws IOException {
    return new HostFacts(
        machineCores,
        pinnedServerCores,
        directory == null ? null : measureSyncMillis(directory),
        directory == null ? null : Files.getFileStore(directory).type(),
        measureRoundTripMillis(servers));
  }

  /** Overwrites blocks of a written file, so that the syncs involve no metadata. */
  private static double measureSyncMillis(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "sync-probe", ".tmp");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
      channel.write(ByteBuffer.allocate(SYNC_COUNT * BLOCK_BYTES));
      channel.force(true);
      ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
      return measureMedianMillis(
          SYNC_COUNT,
          index -> {
            channel.write(block.clear(), (long) index * BLOCK_BYTES);
            channel.force(false);
          });
    }
  }

  private static double measureRoundTripMillis(List<Address> servers) throws IOException {
    IOException failure = null;
    for (Address server : servers) {
      try {
        InetAddress host = InetAddress.getByName(server.host());
        if (!host.isLoopbackAddress()) {
          return measureHandshakeMillis(new InetSocketAddress(host, server.port()));
        }
      } catch (IOException e) {
        failure = new IOException("server=" + server + " is unreachable: " + e.getMessage(), e);
      }
    }
    if (failure != null) {
      throw failure;
    }
    return measureLoopbackMillis();
  }

  private static double measureHandshakeMillis(InetSocketAddress address) throws IOException {
    return measureMedianMillis(
        CONNECT_COUNT,
        _ -> {
          try (Socket socket = new Socket()) {
            socket.connect(address, SOCKET_TIMEOUT_MILLIS);
          }
        });
  }

  private static double measureLoopbackMillis() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      client.setTcpNoDelay(true);
      client.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
      server.setTcpNoDelay(true);
      Thread.ofPlatform().daemon().name("bench-echo").start(() -> echoBytes(server));
      return measureMedianMillis(
          ECHO_COUNT,
          index -> {
            client.getOutputStream().write(index);
            client.getInputStream().read();
          });
    }
  }

  private static void echoBytes(Socket socket) {
    try {
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException closed) {
      // The probe has ended.
    }
  }

  private static double measureMedianMillis(int count, Probe probe) throws IOException {
    long[] micros = new long[count];
    for (int index = 0; index < count; index++) {
      long startNanos = System.nanoTime();
      probe.run(index);
      micros[index] = (System.nanoTime() - startNanos) / 1000;
    }
    Arrays.sort(micros);
    return micros[count / 2] / 1e3;
  }
}
