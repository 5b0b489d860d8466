package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.ShardStorage;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotSlotsTest {
  private static final LogName LOG = LogName.of("log");
  private static final int SLOT_COUNT = 1000;

  private final Set<LogName> usedSlots = new HashSet<>();
  private int lookupCount;

  private final ShardStorage storage =
      (ShardStorage)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ShardStorage.class},
              (_, method, arguments) -> {
                lookupCount++;
                boolean exists = usedSlots.contains((LogName) arguments[0]);
                return method.getName().equals("hasLog")
                    ? exists
                    : new LogState(exists, 1, 1, LogProperties.EMPTY);
              });

  private final SnapshotSlots slots =
      new SnapshotSlots(storage, new PendingLogs(new MemoryAccount("properties", 1 << 20)));

  @Test
  void lookupsGrowLinearlyWithTheVersionsOfALog() {
    for (int index = 0; index < SLOT_COUNT; index++) {
      assertThat(allocateSlot()).isEqualTo(index);
    }
    for (int index = 0; index < SLOT_COUNT; index++) {
      freeSlot(index);
      assertThat(allocateSlot()).isEqualTo(index);
    }

    assertThat(lookupCount).isLessThan(15 * SLOT_COUNT);
  }

  @Test
  void lowestFreeSlotIsUsedFirst() {
    for (int index = 0; index < SLOT_COUNT; index++) {
      allocateSlot();
    }
    freeSlot(100);
    freeSlot(700);

    assertThat(allocateSlot()).isEqualTo(100);
    assertThat(allocateSlot()).isEqualTo(700);
    assertThat(allocateSlot()).isEqualTo(SLOT_COUNT);
  }

  private int allocateSlot() {
    int index = slots.findFreeIndex(LOG);
    usedSlots.add(LOG.getSlotName(index));
    return index;
  }

  private void freeSlot(int index) {
    usedSlots.remove(slots.createDelete(LOG, index).name());
  }
}
