package io.gemlog.peers;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.driver.Driver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Logs as keys in the partitions of one topic. Each partition has one producer, which gives the
 * largest batches. Kafka does not number the records of a key, so this driver counts them.
 */
final class KafkaDriver implements Driver {
  static final String TOPIC = "logs";
  static final int PARTITION_COUNT = 24;
  static final short COPY_COUNT = 3;

  private final List<Producer<String, byte[]>> producers = new ArrayList<>();
  private final Map<String, AtomicLong> entryCounts = new ConcurrentHashMap<>();

  KafkaDriver(String bootstrapServers, Deployment.Environment environment) {
    Map<String, Object> configuration = new HashMap<>();
    configuration.put("bootstrap.servers", bootstrapServers);
    configuration.put("acks", "all");
    configuration.put("linger.ms", 0);
    configuration.put("max.in.flight.requests.per.connection", 1);
    configuration.put("batch.size", 256 << 10);
    configuration.put("buffer.memory", 128L << 20);
    configuration.put("delivery.timeout.ms", (int) Deployment.CLIENT_TIMEOUT.toMillis());
    if (environment.fastFailover()) {
      configuration.put("request.timeout.ms", 1000);
      configuration.put("retry.backoff.ms", 20);
      configuration.put("retry.backoff.max.ms", 100);
      configuration.put("socket.connection.setup.timeout.ms", 500);
    }
    for (int index = 0; index < environment.workload().generator().eventLoops(); index++) {
      producers.add(
          new KafkaProducer<>(configuration, new StringSerializer(), new ByteArraySerializer()));
    }
    producers.forEach(producer -> producer.partitionsFor(TOPIC));
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback) {
    int partition = Math.floorMod(log.hashCode(), PARTITION_COUNT);
    AtomicLong entryCount = entryCounts.computeIfAbsent(log, _ -> new AtomicLong());
    producers
        .get(partition * producers.size() / PARTITION_COUNT)
        .send(
            new ProducerRecord<>(TOPIC, partition, log, data),
            (_, failure) ->
                callback.accept(
                    failure == null
                        ? AppendOutcome.ofAcknowledgment(entryCount.incrementAndGet(), COPY_COUNT)
                        : AppendOutcome.ofUnknown(failure.toString())));
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
