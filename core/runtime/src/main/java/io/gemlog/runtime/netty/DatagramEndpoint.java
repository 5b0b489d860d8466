package io.gemlog.runtime.netty;

import static io.gemlog.protocol.Checks.checkState;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.runtime.security.DatagramAuthenticator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The UDP port of a loop, which owns it, or its use of the {@link SharedPort}. A datagram is one
 * frame that holds one message.
 */
final class DatagramEndpoint {
  /** Fits IPv6's minimum MTU, so that not even a tunnel such as WireGuard fragments a datagram. */
  static final int MAX_DATAGRAM_BYTES = 1232;

  /** A partition whose loop is blocked loses further datagrams. */
  private static final int MAX_QUEUED_DATAGRAMS = 4096;

  private final LoopThread loop;
  private final SharedPort port;
  private final AtomicInteger queuedCount = new AtomicInteger();
  private Consumer<Message> receiver = message -> {};
  private final Sockets sockets;
  private final FrameBuffers buffers;
  private @Nullable Channel channel;
  private @Nullable DatagramAuthenticator authenticator;

  DatagramEndpoint(LoopThread loop, Sockets sockets, FrameBuffers buffers, SharedPort port) {
    this.loop = loop;
    this.port = port;
    this.sockets = sockets;
    this.buffers = buffers;
  }

  void bind(
      Address address, @Nullable DatagramAuthenticator authenticator, Consumer<Message> receiver)
      throws IOException {
    checkState(channel == null, "cannot bind address=%s: a UDP port is already bound", address);
    this.authenticator = authenticator;
    this.receiver = receiver;
    channel =
        address.partition() == 0
            ? sockets.bindDatagramChannel(address, new PacketHandler())
            : requireNonNull(port.findDatagramEndpoint(0)).channel;
    port.addDatagramEndpoint(address.partition(), this);
  }

  /** Sends at once, or drops the message if the socket is full or the send fails. */
  void send(Address recipient, InetSocketAddress address, Message message) {
    if (channel == null) {
      throw new IllegalStateException("sendDatagram was called before listenForDatagrams");
    }
    if (channel.isWritable()) {
      ByteWriter frame = buffers.acquireFrame();
      MessageCodec.writeMessage(message, frame);
      Limits.checkLimit(
          "datagram bytes",
          frame.getSize(),
          MAX_DATAGRAM_BYTES - DatagramAuthenticator.MAX_TRAILER_BYTES - PartitionPrefix.BYTES);
      ByteBuf datagram = Frames.finishFrame(frame);
      if (authenticator != null) {
        authenticator.appendTags(datagram, recipient);
      }
      if (recipient.partition() != 0) {
        ByteBuf unprefixed = datagram;
        datagram = channel.alloc().directBuffer(PartitionPrefix.BYTES + unprefixed.readableBytes());
        PartitionPrefix.writePrefix(recipient.partition(), datagram).writeBytes(unprefixed);
        unprefixed.release();
      }
      channel.writeAndFlush(new DatagramPacket(datagram, address));
      buffers.releaseFrame(frame);
    }
  }

  /** Any thread may call this. */
  private void queueDatagram(ByteBuf datagram) {
    if (queuedCount.get() < MAX_QUEUED_DATAGRAMS) {
      queuedCount.incrementAndGet();
      ByteBuf copy = Unpooled.copiedBuffer(datagram);
      loop.execute(
          () -> {
            queuedCount.decrementAndGet();
            receiveDatagram(copy);
          });
    }
  }

  private void receiveDatagram(ByteBuf datagram) {
    Message message = decodeDatagram(datagram);
    if (message != null) {
      loop.runGuarded(() -> receiver.accept(message));
    }
  }

  private @Nullable Message decodeDatagram(ByteBuf datagram) {
    if (authenticator != null && !authenticator.verifyAndRemoveTags(datagram)) {
      return null;
    }
    try {
      ByteReader payload = new FrameParser(buffers).readPayload(datagram);
      if (payload == null) {
        return null;
      }
      Message message = MessageCodec.readMessage(payload);
      return payload.hasRemaining() || datagram.isReadable() ? null : message;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private final class PacketHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    PacketHandler() {
      super(DatagramPacket.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      int partition = PartitionPrefix.readPartition(packet.content());
      DatagramEndpoint recipient = port.findDatagramEndpoint(partition);
      if (partition == 0) {
        receiveDatagram(packet.content());
      } else if (recipient != null) {
        recipient.queueDatagram(packet.content());
      }
    }

    /** An I/O error concerns one datagram, which may be lost in any case. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        loop.fail(cause);
      }
    }
  }
}
