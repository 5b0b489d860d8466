package io.gemlog.http.stream.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.http.stream.write.ForkScheduler.Lease;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Settings;
import org.junit.jupiter.api.Test;

/** Each scheduler has one permit, and retains 4 MiB. */
final class ForkSchedulerTest {
  private static ForkScheduler createScheduler(String timeout) {
    return new ForkScheduler(
        Settings.DEFAULTS
            .with(HttpSettings.BUFFER_SIZE, "16MiB")
            .with(HttpSettings.OPERATION_TIMEOUT, timeout));
  }

  private static Lease startFork(ForkScheduler scheduler, long addedBytes) {
    Lease lease = scheduler.new Lease(Runnable::run, addedBytes);
    assertThat(lease.awaitPermit()).isCompleted();
    assertThat(lease.awaitNextStep()).isCompleted();
    assertThat(lease.awaitNextStep()).isCompleted();
    return lease;
  }

  @Test
  void smallForkPassesALargeOne() {
    ForkScheduler scheduler = createScheduler("1h");
    Lease large = startFork(scheduler, 0);
    Lease small = scheduler.new Lease(Runnable::run, 0);
    var smallPermit = small.awaitPermit();
    assertThat(smallPermit).isNotDone();

    var largePermit = large.awaitNextStep();
    assertThat(smallPermit).isCompleted();
    assertThat(largePermit).isNotDone();

    small.close();
    assertThat(largePermit).isCompleted();
  }

  @Test
  void forkWithTooLargeABodyKeepsItsPermit() {
    ForkScheduler scheduler = createScheduler("1h");
    Lease large = startFork(scheduler, 5 << 20);
    var otherPermit = scheduler.new Lease(Runnable::run, 0).awaitPermit();

    assertThat(large.awaitNextStep()).isCompleted();
    assertThat(otherPermit).isNotDone();
  }

  @Test
  void waitEndsAtTheTimeoutAndTakesNoPermit() {
    ForkScheduler scheduler = createScheduler("10ms");
    Lease running = startFork(scheduler, 0);
    Lease waiting = scheduler.new Lease(Runnable::run, 0);

    assertThatThrownBy(waiting.awaitPermit()::join).hasMessageContaining("http-buffer-size");
    waiting.close();
    running.close();

    startFork(scheduler, 0);
    assertThatThrownBy(scheduler.new Lease(Runnable::run, 0).awaitPermit()::join)
        .hasMessageContaining("http-operation-timeout");
  }
}
