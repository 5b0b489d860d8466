package io.gemlog.server;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuerySchedulerTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("server").startProcess();
  private final QueryScheduler scheduler =
      new QueryScheduler(
          process,
          new FakeConnection(),
          Quota.ofPendingReads(Settings.DEFAULTS),
          new RunningReads(process, Settings.DEFAULTS));
  private final StringBuilder order = new StringBuilder();
  private long queuedBytes;

  @Test
  void waitingQueriesAndDeliveriesTakeTurns() {
    runTasks();

    assertThat(order).hasToString("DqDqDqDqDqDqqqqqqq");
  }

  @Test
  void waitingQueriesAndDeliveriesGetEqualBytesOnASlowLink() {
    queuedBytes = OutputLimit.MIN_BYTES;
    process.runNow(() -> scheduler.isWritable(0));
    simulation.runFor(Duration.ofNanos(OutputLimit.BACKLOG_INTERVAL_NANOS));
    runTasks();

    assertThat(order).hasToString("DqqqqDqqqqDqqqqDDD");
  }

  @Test
  void cancelledDeliveryLeavesTheQueue() {
    Runnable delivery = this::runDelivery;
    process.runNow(
        () -> {
          scheduler.addDelivery(delivery);
          scheduler.addQuery(this::runQuery);
          scheduler.cancelDelivery(delivery);
        });
    simulation.runFor(Duration.ofMillis(1));

    assertThat(order).hasToString("q");
  }

  private void runTasks() {
    process.runNow(
        () -> {
          for (int index = 0; index < 12; index++) {
            scheduler.addQuery(this::runQuery);
          }
          for (int index = 0; index < 6; index++) {
            scheduler.addDelivery(this::runDelivery);
          }
        });
    simulation.runFor(Duration.ofMillis(1));
  }

  private void runQuery() {
    order.append('q');
    scheduler.finishQuery(1000 - QueryScheduler.RESPONSE_COST_BYTES);
  }

  private void runDelivery() {
    order.append('D');
    scheduler.finishDelivery(4000 - QueryScheduler.RESPONSE_COST_BYTES);
  }

  private final class FakeConnection implements Connection {
    @Override
    public void send(Message message) {}

    @Override
    public int getVersion() {
      return PROTOCOL_VERSION;
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }
}
