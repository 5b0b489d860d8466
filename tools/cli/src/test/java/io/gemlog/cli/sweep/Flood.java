package io.gemlog.cli.sweep;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Connections that each perform a handshake, send {@code initial}, and then send {@code repeated}
 * as fast as the node accepts it. A connection that the node closes is opened again.
 */
record Flood(int port, SocketTask handshake, byte[] initial, byte[] repeated, SocketTask receiver) {
  @FunctionalInterface
  interface SocketTask {
    void run(Socket socket) throws IOException;
  }

  /** Returns a flood that runs {@code first} before its handshake. */
  Flood withHandshake(SocketTask first) {
    SocketTask both =
        socket -> {
          first.run(socket);
          handshake.run(socket);
        };
    return new Flood(port, both, initial, repeated, receiver);
  }

  /** Returns a flood that sends the repeated bytes only once on each connection. */
  Flood withoutRepetition() {
    return new Flood(port, handshake, joinBytes(initial, repeated), new byte[0], receiver);
  }

  /** Runs a few connections that read their responses, and then many that do not. */
  void runBothModes(Sweep sweep) throws Exception {
    runReading(sweep, 16);
    runWithoutReading(sweep, 300);
  }

  void runWithoutReading(Sweep sweep, int connectionCount) throws Exception {
    new Flood(port, handshake, initial, repeated, _ -> {}).runReading(sweep, connectionCount);
  }

  void runReading(Sweep sweep, int connectionCount) throws Exception {
    sweep.repeatStep(
        connectionCount,
        _ -> {
          try (Socket socket = sweep.openSocket(port)) {
            handshake.run(socket);
            Thread.startVirtualThread(() -> readUntilClosed(socket));
            socket.getOutputStream().write(initial);
            while (repeated.length > 0) {
              socket.getOutputStream().write(repeated);
            }
            // Unlike isClosed, this also notices that the socket below TLS is closed.
            while (socket.getReceiveBufferSize() > 0) {
              Thread.sleep(200);
            }
          }
        });
  }

  private void readUntilClosed(Socket socket) {
    try {
      receiver.run(socket);
    } catch (IOException closed) {
      // The sender counts the disconnection.
    }
  }

  static byte[] joinBytes(int count, IntFunction<byte[]> part) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    IntStream.range(0, count).mapToObj(part).forEach(output::writeBytes);
    return output.toByteArray();
  }

  static byte[] joinBytes(byte[]... parts) {
    return joinBytes(parts.length, index -> parts[index]);
  }

  /** Returns about 64 KiB of copies of {@code unit}. */
  static byte[] repeatBytes(byte[] unit) {
    return unit.length == 0 ? unit : joinBytes(Math.ceilDiv(64 << 10, unit.length), _ -> unit);
  }
}
