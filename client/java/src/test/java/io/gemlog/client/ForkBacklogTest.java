package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ForkBacklogTest {
  private final ForkBacklog<Integer> backlog = new ForkBacklog<>();
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void deferTwoForksBehindTheFirst() {
    backlog.markCopying(0);
    assertThat(tryDefer(1)).isTrue();
    assertThat(tryDefer(2)).isTrue();
  }

  @Test
  void eachForkThatEndsResumesOneInOrder() {
    backlog.removeFork(0, /* overloaded= */ false);
    assertThat(events).containsExactly("resume 1");

    backlog.removeFork(1, /* overloaded= */ false);
    assertThat(events).containsExactly("resume 1", "resume 2");
  }

  @Test
  void allFailIfTheLastForkMakesNoProgress() {
    assertThat(tryDefer(0)).isFalse();

    backlog.removeFork(0, /* overloaded= */ true);

    assertThat(events).containsExactly("fail 1", "fail 2");
  }

  @Test
  void cancelledWaiterIsSkipped() {
    backlog.removeFork(1, /* overloaded= */ false);
    backlog.removeFork(0, /* overloaded= */ false);

    assertThat(events).containsExactly("resume 2");
  }

  @Test
  void waitersThatFailAsTheyResumeAllEnd() {
    int endIndex = 100_000;
    for (int index = 3; index < endIndex; index++) {
      int fork = index;
      Runnable resumption =
          () -> {
            events.add("resume " + fork);
            backlog.removeFork(fork, /* overloaded= */ false);
          };
      assertThat(backlog.tryDefer(fork, resumption, () -> events.add("fail " + fork))).isTrue();
    }

    for (int index = 0; index < 3; index++) {
      backlog.removeFork(index, /* overloaded= */ false);
    }

    assertThat(events).hasSize(endIndex - 1).last().isEqualTo("resume " + (endIndex - 1));
  }

  private boolean tryDefer(int index) {
    return backlog.tryDefer(
        index, () -> events.add("resume " + index), () -> events.add("fail " + index));
  }
}
