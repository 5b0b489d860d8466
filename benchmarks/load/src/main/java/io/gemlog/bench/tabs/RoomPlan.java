package io.gemlog.bench.tabs;

import static io.gemlog.bench.workload.Hashes.hashPair;

import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Tabs;
import io.gemlog.bench.workload.Workload;
import io.gemlog.bench.workload.ZipfSampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One room of a workload. The sizes are evenly spaced quantiles of a power law instead of random
 * samples, since the few largest rooms decide most of the deliveries.
 *
 * @param index the rank of the room by size; the large room follows the last
 * @param editRate the edits per second of each editor
 * @param large whether this is the room of {@code tabs.largeRoom}, which is measured separately
 */
record RoomPlan(int index, int tabCount, int editorCount, double editRate, boolean large) {
  /** Its multiples, modulo 1, are evenly spread in any range of ranks. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Returns the rooms of {@code partition}. Their tabs grow in proportion to {@code rate}. */
  static List<RoomPlan> createPlans(Workload workload, double rate, Partition partition) {
    Tabs.Rooms shape = workload.tabs().rooms();
    int[] sizes = computeSizes(shape, workload.countTabs(rate));
    int[] editorCounts =
        IntStream.range(0, sizes.length)
            .map(index -> countEditors(shape, index, sizes[index]))
            .toArray();
    double editRate = rate / Math.max(1, IntStream.of(editorCounts).sum());
    List<RoomPlan> plans = new ArrayList<>();
    for (int index = partition.index(); index < sizes.length; index += partition.count()) {
      plans.add(new RoomPlan(index, sizes[index], editorCounts[index], editRate, false));
    }
    if (shape.largeRoomTabs() > 0 && partition.index() == 0) {
      plans.add(
          new RoomPlan(
              sizes.length, shape.largeRoomTabs(), shape.largeRoomEditors(), editRate, true));
    }
    return plans;
  }

  /** Returns descending sizes whose sum is {@code tabCount}. */
  private static int[] computeSizes(Tabs.Rooms shape, int tabCount) {
    ZipfSampler sampler = new ZipfSampler(shape.maxSize(), shape.sizeExponent(), Partition.ALL);
    int lowCount = 1;
    for (int highCount = tabCount; lowCount < highCount; ) {
      int roomCount = (lowCount + highCount) >>> 1;
      if (streamSizes(sampler, roomCount).asLongStream().sum() >= tabCount) {
        highCount = roomCount;
      } else {
        lowCount = roomCount + 1;
      }
    }
    int[] sizes = streamSizes(sampler, lowCount).toArray();
    int remainingCount = tabCount;
    for (int index = 0; index < sizes.length; index++) {
      sizes[index] = Math.min(sizes[index], remainingCount);
      remainingCount -= sizes[index];
    }
    return IntStream.of(sizes).filter(size -> size > 0).toArray();
  }

  private static IntStream streamSizes(ZipfSampler sampler, int roomCount) {
    return IntStream.range(0, roomCount)
        .map(index -> 1 + sampler.getIndexAtQuantile(1 - (index + 0.5) / roomCount));
  }

  private static int countEditors(Tabs.Rooms shape, int index, int tabCount) {
    return index * GOLDEN_RATIO % 1 >= 1 - shape.idleShare()
        ? 0
        : Math.clamp(Math.round(tabCount * shape.editorShare()), 1, shape.maxEditors());
  }

  /** Returns this room's share of the rate. The edits of the large room are additional. */
  double getOfferedRate() {
    return large ? 0 : editorCount * editRate;
  }

  UserScript createScript(Workload workload, int userIndex, Duration ramp, long seed) {
    return new UserScript(
        workload,
        userIndex < editorCount ? editRate : 0,
        ramp,
        hashPair(hashPair(seed, index), userIndex));
  }
}
