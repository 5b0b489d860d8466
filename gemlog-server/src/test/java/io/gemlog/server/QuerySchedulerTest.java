package io.gemlog.server;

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
          new DrainedConnection(),
          new Quota(Settings.DEFAULTS, Quota.MAX_PENDING_READS),
          new RunningReads(process, new Quota(Settings.DEFAULTS, Quota.MAX_RUNNING_READS)));
  private final StringBuilder order = new StringBuilder();

  @Test
  void waitingQueriesAndDeliveriesGetEqualBytes() {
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

    assertThat(order).hasToString("DqqqqDqqqqDqqqqDDD");
  }

  private void runQuery() {
    order.append('q');
    scheduler.finishQuery(1000 - QueryScheduler.RESPONSE_COST_BYTES);
  }

  private void runDelivery() {
    order.append('D');
    scheduler.finishDelivery(4000 - QueryScheduler.RESPONSE_COST_BYTES);
  }

  private record DrainedConnection() implements Connection {
    @Override
    public void send(Message message) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }
}
