package io.gemlog.verification.scenario.failover;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A firewall refuses one client's connections to a healthy primary. */
final class RefusedClientScenarioTest extends ShardScenario {
  @Test
  void anotherServerRelaysTheClient() {
    SimulatedProcess process = simulation.addMachine("refused").startProcess();
    GemlogClient refused =
        GemlogClient.builder(cluster.getServerAddresses())
            .build(process, new RefusingNetwork(process.getNetwork(), primary.getAddress()));

    awaitResult(refused.append(LOG, encode("b")));

    assertEntries("a", "b");
  }

  /** Sends the connections to {@code refusedAddress} to a port on which nothing listens. */
  private record RefusingNetwork(Network delegate, Address refusedAddress) implements Network {
    @Override
    public Connection connect(Address address, ConnectionHandler handler) {
      return delegate.connect(
          address.equals(refusedAddress) ? new Address(address.host(), 1) : address, handler);
    }

    @Override
    public void listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void listenForDatagrams(Address address, Consumer<Message> receiver) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sendDatagram(Address address, Message message) {
      throw new UnsupportedOperationException();
    }
  }
}
