package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the migration of a server's data directory, which cannot be undone, until its cluster runs
 * this release: one controller accepts the server, and none responds with another release. A server
 * that is upgraded alone thus stops, and can return to its earlier release. Owned by the event
 * loop.
 */
public final class MigrationGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(MigrationGate.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Is part of the reason with which a controller of 0.3.0 refuses another release. */
  private static final String MIXED_RELEASES = "releases cannot be mixed";

  private final NodeContext node;
  private final Runnable onOpen;
  private final Hello hello;
  private final List<Address> controllers;
  private final Map<Address, Probe> pendingProbes = new LinkedHashMap<>();
  private final Map<Address, String> loggedFailures = new HashMap<>();
  private boolean accepted;

  private MigrationGate(NodeContext node, Runnable onOpen) {
    ClusterFile clusterFile = new ClusterFile(node);
    this.node = node;
    this.onOpen = onOpen;
    this.hello = Handshake.of(node).createHello(0).withBootstrapId(clusterFile.getBootstrapId());
    this.controllers =
        Stream.of(node.settings().get(NodeSettings.CONTROLLERS), clusterFile.getControllers())
            .flatMap(List::stream)
            .distinct()
            .toList();
  }

  /**
   * Runs {@code onOpen} once the directory may be migrated, or stops the node. It writes nothing.
   */
  public static void waitForControllers(NodeContext node, Runnable onOpen) {
    LOGGER.info(
        "The data directory is from an earlier release, and is migrated once a controller responds");
    new MigrationGate(node, onOpen).probeControllers();
  }

  private void probeControllers() {
    controllers.forEach(address -> pendingProbes.put(address, new Probe(address)));
  }

  private final class Probe implements ConnectionHandler {
    private final Address address;
    private final Connection connection;

    Probe(Address address) {
      this.address = address;
      this.connection = node.network().connect(address, this);
      connection.send(hello);
      node.loop().schedule(RESPONSE_TIMEOUT_NANOS, () -> onClose(false, "no response"));
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Hello response) {
        String mismatch = response.findVersionMismatch();
        if (mismatch != null) {
          throw createFailure(mismatch);
        }
        accepted = true;
        finishProbe();
      } else if (message instanceof Goodbye goodbye) {
        if (goodbye.reason().contains(MIXED_RELEASES)) {
          throw createFailure(goodbye.reason());
        }
        onClose(false, goodbye.reason());
      }
    }

    private static NodeFailureException createFailure(String mismatch) {
      return new NodeFailureException(mismatch + ". The data directory is unchanged");
    }

    @Override
    public void onClose(boolean refused, String reason) {
      if (equals(pendingProbes.get(address))) {
        if (!reason.equals(loggedFailures.put(address, reason))) {
          LOGGER.info("Cannot use the controller at {}: {}", address, reason);
        }
        finishProbe();
      }
    }

    private void finishProbe() {
      connection.close();
      if (pendingProbes.remove(address, this) && pendingProbes.isEmpty()) {
        if (accepted) {
          onOpen.run();
        } else {
          node.loop().schedule(RETRY_DELAY_NANOS, MigrationGate.this::probeControllers);
        }
      }
    }
  }
}
