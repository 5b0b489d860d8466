package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gemlog.storage.Storage;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class CoreSeparatorTest {
  @Test
  void keepsOnlyWorkersOffTheReservedCoreUntilItIsReleased() throws Throwable {
    int loopId = CoreSeparator.getCurrentThreadId();
    BitSet allCores = ThreadAffinity.getCores(loopId);
    assumeTrue(allCores.cardinality() > 1);
    int loopCore = allCores.nextSetBit(0);
    BitSet otherCores = (BitSet) allCores.clone();
    otherCores.clear(loopCore);
    CoreSeparator separator = new CoreSeparator(loopId);
    try (ExecutorService worker = createThread(Storage.FLUSH_WORKER_NAME);
        ExecutorService gateway = createThread("gemlog-http")) {
      int workerId = worker.submit(CoreSeparator::getCurrentThreadId).get();
      int gatewayId = gateway.submit(CoreSeparator::getCurrentThreadId).get();

      try {
        separator.reserveCore(loopCore);
        assertThat(ThreadAffinity.getCores(workerId)).isEqualTo(otherCores);
        assertThat(ThreadAffinity.getCores(gatewayId)).isEqualTo(allCores);
        assertThat(ThreadAffinity.getCores(loopId)).isEqualTo(allCores);
      } finally {
        separator.reserveCore(CoreSeparator.NO_CORE);
      }

      assertThat(ThreadAffinity.getCores(workerId)).isEqualTo(allCores);
    }
  }

  private static ExecutorService createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }
}
