package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

final class LargeFrameGateTest {
  private static final int FRAME_BYTES = 9 << 20;

  @Test
  void framesWaitInOrderButNotForAStoppedSender() throws Exception {
    BlockingQueue<String> admitted = new LinkedBlockingQueue<>();
    try (RuntimeFixture fixture = new RuntimeFixture(Transport.findBest())) {
      LargeFrameGate gate = new LargeFrameGate(fixture.runtime, /* limitBytes= */ 20 << 20);
      fixture.runOnLoop(
          () -> {
            LargeFrameGate.Ticket first = gate.addFrame(FRAME_BYTES, () -> {});
            LargeFrameGate.Ticket stopped = gate.addFrame(FRAME_BYTES, () -> {});
            gate.addFrame(FRAME_BYTES, () -> admitted.add("last"));
            assertThat(first.isAdmitted()).isTrue();
            assertThat(stopped.isAdmitted()).isFalse();

            first.release();
            assertThat(stopped.isAdmitted()).isTrue();
            assertThat(admitted).isEmpty();
          });

      assertThat(RuntimeFixture.takeNext(admitted)).isEqualTo("last");
    }
  }
}
