package io.gemlog.protocol.presence;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.presence.PresenceTable.Cursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PresenceTableTest {
  private static final class Watcher {
    final Map<Long, PresenceState> statesById = new HashMap<>();
    final Set<Long> unconfirmedIds = new HashSet<>();
    Cursor cursor = Cursor.START;
    int listingCount;

    void readPage(PresenceTable table) {
      PresenceTable.Page page = table.readPage(cursor, table.getVersion());
      cursor = page.next();
      if (page.frame().startsListing()) {
        listingCount++;
        unconfirmedIds.addAll(statesById.keySet());
      }
      for (PresenceState state : page.frame().states()) {
        unconfirmedIds.remove(state.connectionId());
        statesById.compute(state.connectionId(), (_, _) -> state.value() == null ? null : state);
      }
      assertThat(page.frame().getCostBytes())
          .isLessThan(PresenceTable.FRAME_BYTES + 2 * PresenceState.MAX_VALUE_BYTES);
    }

    void catchUp(PresenceTable table) {
      while (cursor.version() < table.getVersion()) {
        readPage(table);
      }
      statesById.keySet().removeAll(unconfirmedIds);
    }
  }

  @Test
  void watchersOfAnySpeedEndWithTheLatestStates() {
    int repeatedListingCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      PresenceTable table = new PresenceTable();
      Map<Long, PresenceState> expected = new HashMap<>();
      Watcher[] watchers = {new Watcher(), new Watcher(), new Watcher()};
      for (int step = 0; step < 1000; step++) {
        long connectionId = random.nextInt(60);
        boolean leaves = random.nextInt(100) < (step / 200 % 2 == 0 ? 10 : 90);
        var state =
            new PresenceState(connectionId, 1, "", leaves ? null : new byte[random.nextInt(4096)]);
        table.putState(state);
        expected.compute(connectionId, (_, _) -> leaves ? null : state);
        for (int index = 0; index < watchers.length; index++) {
          if (random.nextInt(1 + 40 * index * index) == 0) {
            watchers[index].readPage(table);
          }
        }
        table.forgetRemovals(table.getVersion());
      }
      for (Watcher watcher : watchers) {
        watcher.catchUp(table);
        assertThat(watcher.statesById).as("seed=%d", seed).isEqualTo(expected);
        repeatedListingCount += watcher.listingCount - 1;
      }
      assertThat(watchers[0].listingCount).as("seed=%d", seed).isOne();
      assertThat(table.getHeapBytes())
          .isEqualTo(expected.values().stream().mapToLong(PresenceState::getHeapBytes).sum());
    }
    assertThat(repeatedListingCount).isPositive();
  }

  @Test
  void listingHasEveryStateThatChangesMeanwhile() {
    PresenceTable table = new PresenceTable();
    Runnable changeStates =
        () -> {
          for (long connectionId = 0; connectionId < 100; connectionId++) {
            table.putState(new PresenceState(connectionId, 1, "", new byte[1000]));
          }
        };
    changeStates.run();
    Watcher watcher = new Watcher();

    do {
      watcher.readPage(table);
      changeStates.run();
    } while (watcher.cursor.listingVersion() > 0);

    assertThat(watcher.statesById).hasSize(100);
  }

  @Test
  void retainsFewRemovals() {
    PresenceTable table = new PresenceTable();
    for (long connectionId = 0; connectionId < 1000; connectionId++) {
      var state = new PresenceState(connectionId, 1, "", new byte[0]);
      table.putState(state);
      if (connectionId % 2 == 0) {
        table.readPage(Cursor.START, table.getVersion());
      }
      table.putState(state.toRemoval());
    }
    assertThat(table.readPage(Cursor.START, table.getVersion()).frame().states()).hasSize(500);
    table.forgetRemovals(table.getVersion());
    assertThat(table.readPage(Cursor.START, table.getVersion()).frame().states()).hasSize(4);
  }
}
