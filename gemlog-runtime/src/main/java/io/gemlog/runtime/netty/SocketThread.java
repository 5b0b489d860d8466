package io.gemlog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.List;

final class SocketThread {
  final LoopThread thread;
  final Sockets sockets;
  private final LoopThread owner;
  private List<Runnable> events = new ArrayList<>();
  private static final long PACE = Long.getLong("pace", 0) * 1000;

  SocketThread(LoopThread owner, Transport transport) {
    this.owner = owner;
    thread = new LoopThread("sockets", transport, owner::fail);
    thread.paceNanos = PACE;
    sockets = new Sockets(thread, transport);
    thread.start();
  }

  void postEvent(Runnable event) {
    if (events.isEmpty()) {
      thread.executeFirst(this::handOverEvents);
    }
    events.add(event);
  }

  private void handOverEvents() {
    List<Runnable> batch = events;
    events = new ArrayList<>();
    owner.execute(() -> batch.forEach(owner::runGuarded));
  }

  ChannelHandler createBridge(NettyConnection connection) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object data) {
        ByteBuf input = (ByteBuf) data;
        byte[] bytes = ByteBufUtil.getBytes(input);
        input.release();
        postEvent(() -> connection.channelRead(context, Unpooled.wrappedBuffer(bytes)));
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) {
        postEvent(() -> connection.channelInactive(context));
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        postEvent(() -> connection.exceptionCaught(context, cause));
      }
    };
  }
}
