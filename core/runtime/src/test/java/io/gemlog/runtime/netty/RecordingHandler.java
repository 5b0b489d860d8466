package io.gemlog.runtime.netty;

import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.ConnectionHandler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Queues the events of a connection for the test's thread. */
final class RecordingHandler implements ConnectionHandler {
  record CloseEvent(boolean refused, String reason) {}

  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Boolean> drainEvents = new LinkedBlockingQueue<>();
  final BlockingQueue<CloseEvent> closeEvents = new LinkedBlockingQueue<>();

  @Override
  public void onMessage(Message message) {
    messages.add(message);
  }

  @Override
  public void onDrained() {
    drainEvents.add(true);
  }

  @Override
  public void onClose(boolean refused, String reason) {
    closeEvents.add(new CloseEvent(refused, reason));
  }
}
