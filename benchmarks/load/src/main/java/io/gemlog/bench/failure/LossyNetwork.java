package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.PrefetchingHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** Degrades a network as a {@link FaultFile} says, and counts the bytes received for catch-up. */
record LossyNetwork(Network network, FaultFile faults, DelayedInput input) implements Network {
  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return network.connect(address, wrapHandler(handler));
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    network.listen(address, connection -> wrapHandler(acceptor.apply(connection)));
  }

  @Override
  public void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException {
    network.listenForDatagrams(address, message -> input.receiveDatagram(message, receiver));
  }

  @Override
  public void sendDatagram(Address address, Message message) {
    if (ThreadLocalRandom.current().nextInt(100) >= faults.getValue(Field.DATAGRAM_LOSS_PERCENT)) {
      network.sendDatagram(address, message);
    }
  }

  private ConnectionHandler wrapHandler(ConnectionHandler handler) {
    return input.wrapHandler(new CountingHandler(handler, faults));
  }

  private record CountingHandler(ConnectionHandler handler, FaultFile faults)
      implements PrefetchingHandler {
    @Override
    public void prefetchMessages(List<Message> messages) {
      if (handler instanceof PrefetchingHandler prefetching) {
        prefetching.prefetchMessages(messages);
      }
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof ChangesResult result && result.page() != null) {
        long copiedBytes = faults.getValue(Field.COPIED_BYTES) + result.page().estimateBytes();
        faults.setValue(Field.COPIED_BYTES, copiedBytes);
      }
      handler.onMessage(message);
    }

    @Override
    public void onDrained() {
      handler.onDrained();
    }

    @Override
    public void onClose(boolean refused, String reason) {
      handler.onClose(refused, reason);
    }
  }
}
