package io.gemlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventQueueTest {
  private record Event(long timeNanos, Runnable action) {}

  @Test
  void ordersEventsByTimeAndThenByInsertion() {
    SplittableRandom random = new SplittableRandom(1);
    EventQueue queue = new EventQueue();
    List<Event> expected = new ArrayList<>();
    for (int step = 0; step < 3_000 || !expected.isEmpty(); step++) {
      if (step < 3_000 && (expected.isEmpty() || random.nextInt(5) < 3)) {
        Event event = new Event(random.nextInt(20), random.split()::nextInt);
        queue.addEvent(event.timeNanos(), event.action());
        expected.add(event);
        expected.sort(Comparator.comparingLong(Event::timeNanos));
      } else {
        assertThat(queue.getFirstTimeNanos()).isEqualTo(expected.getFirst().timeNanos());
        assertThat(queue.removeFirst()).isSameAs(expected.removeFirst().action());
      }
    }
    assertThat(queue.isEmpty()).isTrue();
  }
}
