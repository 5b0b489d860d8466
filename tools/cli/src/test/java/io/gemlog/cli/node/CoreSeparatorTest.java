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
    CoreSeparator separator = new CoreSeparator(loopId, allCores.cardinality());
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

  @Test
  void givesTheReservedCoreToTheFirstThreadsOfAPause() throws Throwable {
    int loopId = CoreSeparator.getCurrentThreadId();
    BitSet allCores = ThreadAffinity.getCores(loopId);
    assumeTrue(allCores.cardinality() > 1);
    int loopCore = allCores.nextSetBit(0);
    CoreSeparator separator = new CoreSeparator(loopId, allCores.cardinality());
    try (ExecutorService first = createThread("GC Thread#0");
        ExecutorService second = createThread("GC Thread#1")) {
      int firstId = first.submit(CoreSeparator::getCurrentThreadId).get();
      int secondId = second.submit(CoreSeparator::getCurrentThreadId).get();

      try {
        separator.reserveCore(loopCore);
        assertThat(ThreadAffinity.getCores(firstId).stream()).containsExactly(loopCore);
        assertThat(ThreadAffinity.getCores(secondId).stream()).doesNotContain(loopCore);
      } finally {
        separator.reserveCore(CoreSeparator.NO_CORE);
      }

      assertThat(ThreadAffinity.getCores(firstId)).isEqualTo(allCores);
      assertThat(ThreadAffinity.getCores(secondId)).isEqualTo(allCores);
    }
  }

  @Test
  void movesAWorkerThatStartsLater() throws Throwable {
    int loopId = CoreSeparator.getCurrentThreadId();
    BitSet allCores = ThreadAffinity.getCores(loopId);
    assumeTrue(allCores.cardinality() > 1);
    int loopCore = allCores.nextSetBit(0);
    CoreSeparator separator = new CoreSeparator(loopId, allCores.cardinality());
    try (ExecutorService worker = createThread(Storage.TRANSFER_WORKER_NAME)) {
      try {
        separator.reserveCore(loopCore);
        int workerId = worker.submit(CoreSeparator::getCurrentThreadId).get();
        assertThat(ThreadAffinity.getCores(workerId)).isEqualTo(allCores);

        // Threads of this JVM may have ended meanwhile, so its real count could be unchanged.
        separator.separateNewThreads(Integer.MAX_VALUE);

        assertThat(ThreadAffinity.getCores(workerId).stream()).doesNotContain(loopCore);
      } finally {
        separator.reserveCore(CoreSeparator.NO_CORE);
      }
    }
  }

  private static ExecutorService createThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }
}
