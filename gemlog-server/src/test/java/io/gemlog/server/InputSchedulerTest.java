package io.gemlog.server;

import static io.gemlog.server.InputScheduler.MAX_REQUESTS_PER_ITERATION;
import static io.gemlog.server.InputScheduler.MIN_REQUESTS_TO_PAUSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputSchedulerTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("server").startProcess();
  private final InputScheduler scheduler =
      new InputScheduler(process, new ClusterView(), () -> this.backlogged);
  private final List<String> events = new ArrayList<>();
  private boolean backlogged;

  @Test
  void pausesNothingWithinTheLimit() {
    runIteration(MAX_REQUESTS_PER_ITERATION / 2, MAX_REQUESTS_PER_ITERATION / 2);

    assertThat(events).isEmpty();
  }

  @Test
  void pausesNothingWhenManyConnectionsSendAModerateBatch() {
    int[] requestCounts = new int[64];
    Arrays.fill(requestCounts, InputScheduler.REQUESTS_PER_CONNECTION);

    runIteration(requestCounts);

    assertThat(events).isEmpty();
  }

  @Test
  void busyConnectionsTakeTurnsAndQuietOnesAreNotPaused() {
    runIteration(MAX_REQUESTS_PER_ITERATION, MIN_REQUESTS_TO_PAUSE - 1, MAX_REQUESTS_PER_ITERATION);

    assertThat(events).containsExactly("pause 0", "pause 2", "resume 0", "Pong 2", "resume 2");
  }

  @Test
  void backlogPausesOnlyConnectionsThatKeepWritingUntilItEnds() {
    backlogged = true;
    InputScheduler.Input writer = scheduler.createInput(new RecordingConnection(0, events));
    InputScheduler.Input reader = scheduler.createInput(new RecordingConnection(1, events));
    for (int iteration = 0; iteration < MIN_REQUESTS_TO_PAUSE; iteration++) {
      process.runNow(
          () -> {
            writer.countRequest();
            writer.countWrite();
            reader.countRequest();
          });
      simulation.runFor(Duration.ofMillis(1));
    }
    simulation.runFor(Duration.ofMillis(300));
    assertThat(events).containsExactly("pause 0", "Pong 0", "Pong 0");

    backlogged = false;
    simulation.runFor(Duration.ofMillis(10));
    assertThat(events).endsWith("resume 0");
  }

  private void runIteration(int... requestCounts) {
    process.runNow(
        () -> {
          for (int index = 0; index < requestCounts.length; index++) {
            InputScheduler.Input input =
                scheduler.createInput(new RecordingConnection(index, events));
            for (int request = 0; request < requestCounts[index]; request++) {
              input.countRequest();
            }
          }
        });
    simulation.runFor(Duration.ofMillis(100));
  }

  private record RecordingConnection(int index, List<String> events) implements Connection {
    @Override
    public void send(Message message) {
      events.add(message.getClass().getSimpleName() + " " + index);
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      events.add((enabled ? "resume " : "pause ") + index);
    }

    @Override
    public void close() {
      events.add("close " + index);
    }
  }
}
