package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.PrefetchingHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Applies the delay, loss and bandwidth limit of a {@link FaultFile} to everything that a server
 * receives. Owned by the loop.
 */
final class DelayedInput {
  /** Linux's least retransmission timeout. It doubles with each further loss of a packet. */
  private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The messages that a connection receives within this time count as one packet. */
  private static final long PACKET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record DelayedMessage(long dueNanos, Message message) {}

  private final EventLoop loop;
  private final FaultFile faults;
  private long linkIdleNanos;

  DelayedInput(EventLoop loop, FaultFile faults) {
    this.loop = loop;
    this.faults = faults;
  }

  ConnectionHandler wrapHandler(ConnectionHandler handler) {
    return new DelayingHandler(handler);
  }

  void receiveDatagram(Message message, Consumer<Message> receiver) {
    if (drawLoss()) {
      return;
    }
    long delayNanos = computeDelayNanos(message);
    if (delayNanos == 0) {
      receiver.accept(message);
    } else {
      loop.schedule(delayNanos, () -> receiver.accept(message));
    }
  }

  private boolean drawLoss() {
    return loop.getRandom().nextInt(100) < faults.getValue(Field.INPUT_LOSS_PERCENT);
  }

  private long computeDelayNanos(Message message) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(faults.getValue(Field.INPUT_DELAY_MILLIS));
    long bytesPerSecond = faults.getValue(Field.INPUT_BYTES_PER_SECOND);
    if (bytesPerSecond == 0) {
      return delayNanos;
    }
    int sizeBytes = ByteWriter.encode(SessionMessage.PROTOCOL_VERSION, message::writeTo).length;
    faults.setValue(Field.INPUT_BYTES, faults.getValue(Field.INPUT_BYTES) + sizeBytes);
    long nowNanos = loop.getNanoTime();
    linkIdleNanos =
        Math.max(linkIdleNanos, nowNanos) + TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    return delayNanos + linkIdleNanos - nowNanos;
  }

  private final class DelayingHandler implements PrefetchingHandler {
    private final ConnectionHandler handler;
    private final Queue<DelayedMessage> messages = new ArrayDeque<>();
    private long packetEndNanos;

    DelayingHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void prefetchMessages(List<Message> batch) {
      if (handler instanceof PrefetchingHandler prefetching) {
        prefetching.prefetchMessages(batch);
      }
    }

    @Override
    public void onMessage(Message message) {
      long delayNanos = computeDelayNanos(message) + drawRetransmissionNanos();
      if (delayNanos == 0 && messages.isEmpty()) {
        handler.onMessage(message);
      } else {
        delayMessage(message, delayNanos);
      }
    }

    @Override
    public void onDrained() {
      handler.onDrained();
    }

    @Override
    public void onClose(boolean refused, String reason) {
      messages.clear();
      handler.onClose(refused, reason);
    }

    private long drawRetransmissionNanos() {
      long delayNanos = 0;
      if (faults.getValue(Field.INPUT_LOSS_PERCENT) > 0 && loop.getNanoTime() >= packetEndNanos) {
        packetEndNanos = loop.getNanoTime() + PACKET_NANOS;
        while (drawLoss()) {
          delayNanos = 2 * delayNanos + RETRANSMISSION_NANOS;
        }
      }
      return delayNanos;
    }

    private void delayMessage(Message message, long delayNanos) {
      messages.add(new DelayedMessage(loop.getNanoTime() + delayNanos, message));
      if (messages.size() == 1) {
        loop.schedule(delayNanos, this::deliverMessages);
      }
    }

    private void deliverMessages() {
      long nowNanos = loop.getNanoTime();
      while (!messages.isEmpty() && messages.element().dueNanos() <= nowNanos) {
        handler.onMessage(messages.remove().message());
      }
      if (!messages.isEmpty()) {
        loop.schedule(messages.element().dueNanos() - nowNanos, this::deliverMessages);
      }
    }
  }
}
