package io.gemlog.cli;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** A blocking connection to a node, for sending what the Java client never would. */
public final class RawConnection implements AutoCloseable {
  private final Socket socket;
  private ByteReader frame = new ByteReader(new byte[0], 0, 0);

  public RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout((int) ClusterExtension.TIMEOUT.toMillis());
  }

  public static RawConnection open(Address address) throws IOException {
    return new RawConnection(new Socket(InetAddress.ofLiteral(address.host()), address.port()));
  }

  public static RawConnection open(Address address, SslContextBuilder tls) throws IOException {
    JdkSslContext context = (JdkSslContext) tls.sslProvider(SslProvider.JDK).build();
    return new RawConnection(
        context.context().getSocketFactory().createSocket(address.host(), address.port()));
  }

  public static Hello createHello(String clusterId, Role role, long id, String token) {
    return new Hello(SessionMessage.PROTOCOL_VERSION, clusterId, role, id, 0, 0, token);
  }

  /** Sends the messages in one frame. */
  public RawConnection send(Message... messages) throws IOException {
    socket.getOutputStream().write(encodeFrame(1, List.of(messages)));
    return this;
  }

  public static byte[] encodeFrame(int version, Iterable<Message> messages) {
    ByteWriter writer = new ByteWriter(64).writeLong(0);
    MessageCodec.selectVersion(version, writer);
    for (Message message : messages) {
      MessageCodec.writeMessage(message, writer);
    }
    int payloadBytes = writer.getSize() - Long.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(writer.getArray(), Long.BYTES, payloadBytes);
    writer.setInt(0, payloadBytes);
    writer.setInt(Integer.BYTES, (int) checksum.getValue());
    return Arrays.copyOf(writer.getArray(), writer.getSize());
  }

  /** Sends a frame's header and only {@code sentBytes} of its payload. */
  public RawConnection sendPartialFrame(int payloadBytes, int sentBytes) throws IOException {
    socket.getOutputStream().write(new ByteWriter(8).writeLong(payloadBytes).getArray(), 0, 8);
    socket.getOutputStream().write(new byte[sentBytes]);
    return this;
  }

  /** Returns the next message of {@code type}, skipping others. */
  public <M extends Message> M receive(Class<M> type) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      if (!frame.hasRemaining()) {
        byte[] payload = new byte[(int) Long.reverseBytes(input.readLong())];
        input.readFully(payload);
        frame = new ByteReader(payload, 0, payload.length);
      }
      Message message = MessageCodec.readMessage(frame);
      if (type.isInstance(message)) {
        return type.cast(message);
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
