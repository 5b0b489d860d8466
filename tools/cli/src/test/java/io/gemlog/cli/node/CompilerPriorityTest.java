package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
final class CompilerPriorityTest {
  private static final String THREAD_NAME = "test-compiler";
  private static final Duration CPU_TIME = Duration.ofMillis(200);
  private static final int NICE_INDEX = 16;
  private static final int POLICY_INDEX = 38;
  private static final int SCHED_IDLE = 5;

  @Test
  void threadGetsNice10OnlyAfterItsCpuTime() throws Exception {
    assumeTrue(readStatField(POLICY_INDEX) != SCHED_IDLE, "that policy ignores nice");
    FutureTask<Integer> compilation =
        new FutureTask<>(
            () -> {
              Thread monitor =
                  Thread.ofPlatform()
                      .name("test-monitor")
                      .start(() -> CompilerPriority.lowerAfterCpuTime(THREAD_NAME, CPU_TIME));
              while (monitor.isAlive()) {
                Thread.onSpinWait();
              }
              assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime())
                  .isGreaterThanOrEqualTo(CPU_TIME.toNanos() / 4);
              return readStatField(NICE_INDEX);
            });
    Thread.ofPlatform().name(THREAD_NAME).start(compilation);

    assertThat(compilation.get()).isEqualTo(Math.max(readStatField(NICE_INDEX), 10));
  }

  @Test
  void loweringWaitsUntilTheObservedThreadIsBusy() throws Exception {
    FutureTask<Boolean> gateway =
        new FutureTask<>(
            () -> {
              Thread monitor =
                  Thread.ofPlatform()
                      .name("test-monitor")
                      .start(
                          () ->
                              CompilerPriority.lowerAfterLoad(
                                  "test-gateway", "test-gateway", /* sampleCount= */ 2));
              boolean endedWhileIdle = monitor.join(Duration.ofMillis(2500));
              while (monitor.isAlive()) {
                Thread.onSpinWait();
              }
              if (readStatField(POLICY_INDEX) != SCHED_IDLE) {
                assertThat(readStatField(NICE_INDEX)).isGreaterThanOrEqualTo(10);
              }
              return endedWhileIdle;
            });
    Thread.ofPlatform().name("test-gateway").start(gateway);

    assertThat(gateway.get()).isFalse();
  }

  @Test
  void compilerIsWarmAtItsLimitOrWhenIdleAfterAQuarterOfIt() {
    assertThat(isWarm(/* cpuMillis= */ 500, /* lastSampleMillis= */ 0)).isFalse();
    assertThat(isWarm(2000, 300)).isFalse();
    assertThat(isWarm(2000, 50)).isTrue();
    assertThat(isWarm(5000, 300)).isTrue();
  }

  private static boolean isWarm(long cpuMillis, long lastSampleMillis) {
    return CompilerPriority.isWarm(
        cpuMillis * 1_000_000, lastSampleMillis * 1_000_000, Duration.ofSeconds(5));
  }

  private static int readStatField(int index) throws IOException {
    return Integer.parseInt(CoreSeparator.readStatFields(Path.of("/proc/thread-self"))[index]);
  }
}
