package io.gemlog.runtime.netty;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.runtime.security.DatagramAuthenticator;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The UDP port of a loop, which owns it. A datagram is one frame that holds one message. */
final class DatagramEndpoint {
  /** Fits IPv6's minimum MTU, so that not even a tunnel such as WireGuard fragments a datagram. */
  static final int MAX_DATAGRAM_BYTES = 1232;

  private final LoopThread loop;
  private final Sockets sockets;
  private final FrameBuffers buffers;
  private @Nullable Channel channel;
  private @Nullable DatagramAuthenticator authenticator;

  DatagramEndpoint(LoopThread loop, Sockets sockets, FrameBuffers buffers) {
    this.loop = loop;
    this.sockets = sockets;
    this.buffers = buffers;
  }

  void bind(
      Address address, @Nullable DatagramAuthenticator authenticator, Consumer<Message> receiver)
      throws IOException {
    checkState(channel == null, "cannot bind address=%s: a UDP port is already bound", address);
    this.authenticator = authenticator;
    channel = sockets.bindDatagramChannel(address, new PacketHandler(receiver));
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
          MAX_DATAGRAM_BYTES - DatagramAuthenticator.MAX_TRAILER_BYTES);
      ByteBuf datagram = Frames.finishFrame(frame);
      if (authenticator != null) {
        authenticator.appendTags(datagram, recipient);
      }
      channel.writeAndFlush(new DatagramPacket(datagram, address));
      buffers.releaseFrame(frame);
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
    private final Consumer<Message> receiver;

    PacketHandler(Consumer<Message> receiver) {
      super(DatagramPacket.class);
      this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      Message message = decodeDatagram(packet.content());
      if (message != null) {
        loop.runGuarded(() -> receiver.accept(message));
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
