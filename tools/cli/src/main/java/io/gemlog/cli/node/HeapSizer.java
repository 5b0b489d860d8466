package io.gemlog.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a busy server its whole heap in one step, and lets the periodic collection shrink that of
 * an idle one. By itself G1 grows in many steps under the load, each with a marking, mixed
 * collections and new pages. Owned by its own thread. See journal/collection-pauses.md.
 */
final class HeapSizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapSizer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** 4 MiB/s, at which the young generation lasts longer than G1PeriodicGCInterval. */
  private static final long IDLE_BYTES_PER_POLL = 400 << 10;

  /** A server is busy once it has allocated this much beyond the idle rate. */
  private static final long BUSY_EXCESS_BYTES = 64 << 20;

  /** A server is idle again after a minute without allocation. */
  private static final long MAX_EXCESS_BYTES = 600 * IDLE_BYTES_PER_POLL;

  private static final String MIN_FREE_OPTION = "MinHeapFreeRatio";
  private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

  private long excessBytes;
  private boolean busy;
  private @Nullable MemoryMapping heap;

  /** Does nothing with another collector than G1. */
  static void start() {
    Thread.ofPlatform().name("heap-sizer").daemon().start(new HeapSizer()::followAllocation);
  }

  /** Returns whether the server is busy, after a poll in which it allocated {@code bytes}. */
  boolean recordAllocation(long bytes) {
    excessBytes = Math.clamp(excessBytes + bytes - IDLE_BYTES_PER_POLL, 0, MAX_EXCESS_BYTES);
    busy = busy ? excessBytes > 0 : excessBytes >= BUSY_EXCESS_BYTES;
    return busy;
  }

  private void followAllocation() {
    ThreadScheduling.requestBackgroundPriority();
    Map<String, MemoryPoolMXBean> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .collect(Collectors.toMap(MemoryPoolMXBean::getName, Function.identity()));
    MemoryPoolMXBean eden = pools.get("G1 Eden Space");
    MemoryPoolMXBean old = pools.get("G1 Old Gen");
    if (eden == null || old == null) {
      return;
    }
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String idleMinFree = jvm.getVMOption(MIN_FREE_OPTION).getValue();
    String idleMaxFree = jvm.getVMOption(MAX_FREE_OPTION).getValue();
    try {
      requestHugePages();
      while (true) {
        while (!pollAllocation()) {}
        jvm.setVMOption(MAX_FREE_OPTION, "100");
        jvm.setVMOption(MIN_FREE_OPTION, "100");
        if (Runtime.getRuntime().totalMemory() < Runtime.getRuntime().maxMemory()) {
          System.gc(); // A concurrent marking, which resizes the heap.
        }
        requestHugePages();
        HeapPrefaulter prefaulter =
            new HeapPrefaulter(Runtime.getRuntime().maxMemory(), this::faultPage);
        do {
          prefaulter.prefaultAhead(eden.getUsage(), old.getUsage().getUsed());
        } while (pollAllocation());
        jvm.setVMOption(MIN_FREE_OPTION, idleMinFree);
        jvm.setVMOption(MAX_FREE_OPTION, idleMaxFree);
      }
    } catch (IOException | InterruptedException | RuntimeException cause) {
      LOGGER.warn("Cannot size the heap", cause);
    }
  }

  /**
   * Huge pages save TLB misses, and Linux closes the sockets of a killed server only after freeing
   * its memory, which takes 200 ms per GiB of small pages. With UseTransparentHugePages, G1 would
   * clear its mark bitmap in the pause that expands the heap, for 150 ms.
   */
  private void requestHugePages() throws IOException {
    List<MemoryMapping> mappings = MemoryMapping.readMappings();
    mappings.stream().filter(MemoryMapping::executable).forEach(MemoryMapping::requestHugePages);
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (heap == null && Runtime.getRuntime().totalMemory() == heapBytes) {
      heap = findHeap(mappings, heapBytes);
    }
    if (heap != null) {
      heap.requestHugePages();
    }
  }

  /** Objects from a class archive may be mapped over the end of the heap, which shortens it. */
  static @Nullable MemoryMapping findHeap(List<MemoryMapping> mappings, long heapBytes) {
    for (MemoryMapping mapping : mappings) {
      if (!mapping.executable() && mapping.sizeBytes() > heapBytes / 2) {
        return new MemoryMapping(mapping.address(), heapBytes, /* executable= */ false);
      }
    }
    return null;
  }

  private void faultPage(long offset) {
    if (heap != null) {
      heap.faultPages(offset, HeapPrefaulter.STEP_BYTES);
    }
  }

  private boolean pollAllocation() throws InterruptedException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    Thread.sleep(POLL_INTERVAL);
    return recordAllocation(threads.getTotalThreadAllocatedBytes() - startBytes);
  }
}
