package io.gemlog.peers;

import io.gemlog.bench.driver.Driver;
import io.gemlog.cluster.FreePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/** Brokers and one KRaft controller, with one topic of three replicas. */
final class KafkaDeployment extends PeerDeployment {
  private static final int CONTROLLER_ID = 0;
  private static final int MAX_REGISTRATION_POLLS = 600;

  private final boolean fsync;

  /** Node {@code id} listens on this port plus {@code id}. */
  private final int basePort;

  KafkaDeployment(Environment environment, boolean fsync) throws IOException {
    super(environment);
    this.fsync = fsync;
    basePort = FreePorts.findRange(environment.getServerCount() + 1);
  }

  @Override
  void startProcesses() throws Exception {
    String clusterId = Uuid.randomUuid().toString();
    List<String> files = new ArrayList<>();
    List<PeerProcess> formatters = new ArrayList<>();
    for (int id = 0; id <= environment.getServerCount(); id++) {
      String file = writeConfiguration("node-" + id, createConfiguration(id));
      files.add(file);
      formatters.add(
          startJvm(
              "format-" + id,
              List.of(),
              "kafka.tools.StorageTool",
              "format",
              "--cluster-id=" + clusterId,
              "--config=" + file));
    }
    for (PeerProcess formatter : formatters) {
      formatter.waitUntilSucceeded();
    }
    PeerProcess controller = startJvm("controller", List.of(), "kafka.Kafka", files.getFirst());
    for (int id = 1; id < files.size(); id++) {
      servers.add(
          startJvm("broker-" + id, environment.getCores(id - 1), "kafka.Kafka", files.get(id)));
    }
    controller.waitUntilListening(basePort);
    for (int id = 1; id < files.size(); id++) {
      servers.get(id - 1).waitUntilListening(basePort + id);
    }
    createTopic();
  }

  private String createConfiguration(int id) {
    boolean controller = id == CONTROLLER_ID;
    String configuration =
        """
        node.id=%d
        process.roles=%s
        listeners=%s://%4$s:%5$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=%6$d@%4$s:%7$d
        listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT
        log.dirs=%8$s
        """
            .formatted(
                id,
                controller ? "controller" : "broker",
                controller ? "CONTROLLER" : "PLAINTEXT",
                HOST,
                basePort + id,
                CONTROLLER_ID,
                basePort,
                directory.resolve("node-" + id));
    return environment.fastFailover()
        ? configuration + "broker.session.timeout.ms=1000\nbroker.heartbeat.interval.ms=200\n"
        : configuration;
  }

  private void createTopic() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrapServers()))) {
      // A broker listens before the controller has unfenced it.
      for (int poll = 0;
          poll < MAX_REGISTRATION_POLLS
              && admin.describeCluster().nodes().get().size() < environment.getServerCount();
          poll++) {
        Thread.sleep(100);
      }
      String flushMessages = Long.toString(fsync ? 1 : Long.MAX_VALUE);
      NewTopic topic =
          new NewTopic(KafkaDriver.TOPIC, KafkaDriver.PARTITION_COUNT, KafkaDriver.COPY_COUNT)
              .configs(Map.of("min.insync.replicas", "2", "flush.messages", flushMessages));
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private String getBootstrapServers() {
    return IntStream.rangeClosed(1, environment.getServerCount())
        .mapToObj(id -> HOST + ":" + (basePort + id))
        .collect(Collectors.joining(","));
  }

  @Override
  public Driver connect() {
    return new KafkaDriver(getBootstrapServers(), environment);
  }
}
