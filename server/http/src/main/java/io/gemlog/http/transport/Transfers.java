package io.gemlog.http.transport;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Sends the large {@link Content}s of one loop, which owns it. They take turns of one part, the
 * loop serves other requests in between, and a slow client holds one part of its own.
 */
final class Transfers extends FairTask {

  /** Exceeds a part of line breaks as server-sent events. */
  private static final int MAX_PART_BYTES = 512 << 10;

  private static final int MAX_IMMEDIATE_PARTS = 12;

  private final EventLoop loop;
  private final BufferBudget budget;

  private final SequencedSet<Transfer> readyTransfers = new LinkedHashSet<>();
  private boolean pollScheduled;

  Transfers(EventLoop loop, BufferBudget budget) {
    super(loop);
    this.loop = loop;
    this.budget = budget;
  }

  /** The result writes the parts of {@code content}, except that the last is passed on. */
  Transfer createTransfer(Exchange exchange, Content content, Consumer<byte[]> lastPartWriter) {
    if (content.source.transferCount++ == 0) {
      budget.addUsage(content.source.heapBytes);
    }
    return new Transfer(exchange, content, lastPartWriter);
  }

  @Override
  protected boolean runStep() {
    if (readyTransfers.isEmpty()) {
      return false;
    }
    if (!hasPartCapacity()) {
      schedulePoll();
      return false;
    }
    Transfer transfer = readyTransfers.removeFirst();
    transfer.exchange.runGuarded(transfer::sendPart);
    return true;
  }

  private boolean hasPartCapacity() {
    return budget.hasCapacity(MAX_PART_BYTES, BufferBudget.Use.RESPONSE_PART);
  }

  private void schedulePoll() {
    if (!pollScheduled) {
      pollScheduled = true;
      loop.schedule(
          MemoryQueue.POLL_INTERVAL_NANOS,
          () -> {
            pollScheduled = false;
            requestSteps();
          });
    }
  }

  final class Transfer {
    final Content.Source source;
    private final Exchange exchange;
    private final Iterator<byte[]> parts;
    private final Consumer<byte[]> lastPartWriter;
    private boolean released;

    private Transfer(Exchange exchange, Content content, Consumer<byte[]> lastPartWriter) {
      this.source = content.source;
      this.exchange = exchange;
      this.parts = content.parts.iterator();
      this.lastPartWriter = lastPartWriter;
    }

    /**
     * The first parts need no turn. Otherwise the next live page would find most readers of a large
     * room still sending, and each would continue alone.
     */
    void start() {
      requestTurn();
      for (int count = 0;
          count < MAX_IMMEDIATE_PARTS && hasPartCapacity() && readyTransfers.remove(this);
          count++) {
        sendPart();
      }
    }

    private void requestTurn() {
      if (!released) {
        readyTransfers.add(this);
        requestSteps();
      }
    }

    private void sendPart() {
      if (exchange.hasRevokedToken()) {
        exchange.abortResponse();
        exchange.endTransfer();
        return;
      }
      if (!exchange.isConnected()) {
        exchange.endTransfer();
        return;
      }
      byte[] part = parts.next();
      if (parts.hasNext()) {
        exchange.writePart(part, this::requestTurn);
      } else {
        exchange.endTransfer();
        lastPartWriter.accept(part);
      }
    }

    void release() {
      released = true;
      readyTransfers.remove(this);
      if (--source.transferCount == 0) {
        budget.addUsage(-source.heapBytes);
      }
    }
  }
}
