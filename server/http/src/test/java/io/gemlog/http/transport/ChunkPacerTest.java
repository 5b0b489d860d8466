package io.gemlog.http.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChunkPacerTest {
  private static final int MANY_CHUNKS = 100;
  private static final long LATE_NANOS = MILLISECONDS.toNanos(3);
  private static final long PUNCTUAL_NANOS = MICROSECONDS.toNanos(100);

  private long nowNanos;
  private long timerNanos;
  private @Nullable Runnable timer;
  private final ChunkPacer pacer =
      new ChunkPacer(
          () -> nowNanos,
          (delayNanos, task) -> {
            timerNanos = nowNanos + delayNanos;
            timer = task;
          });

  private void runTicks(int tickCount, int chunksPerTick, long latenessNanos) {
    for (int tick = 0; tick < tickCount; tick++) {
      for (int chunk = 0; chunk < chunksPerTick; chunk++) {
        pacer.recordChunk(/* flushTick= */ 0);
      }
      Runnable task = timer;
      timer = null;
      if (task != null) {
        nowNanos = timerNanos + latenessNanos;
        task.run();
      }
    }
  }

  private boolean delaysChunkAfterFlush() {
    return pacer.recordChunk(pacer.getTick());
  }

  @Test
  void delaysNothingOnALoopWithoutLagEvenAfterOnePause() {
    runTicks(100, MANY_CHUNKS, PUNCTUAL_NANOS);
    runTicks(1, MANY_CHUNKS, MILLISECONDS.toNanos(100));
    assertThat(delaysChunkAfterFlush()).isFalse();
  }

  @Test
  void delaysNothingOnALateLoopWithFewChunks() {
    runTicks(100, 5, LATE_NANOS);
    assertThat(delaysChunkAfterFlush()).isFalse();
  }

  @Test
  void delaysAChunkUntilFortyMillisecondsAfterTheLastFlush() {
    runTicks(100, MANY_CHUNKS, LATE_NANOS);
    long flushTick = pacer.getTick();
    runTicks(3, MANY_CHUNKS, LATE_NANOS);
    AtomicBoolean flushed = new AtomicBoolean();
    assertThat(pacer.recordChunk(flushTick)).isTrue();
    pacer.delayFlush(flushTick, () -> flushed.set(true));

    runTicks(4, MANY_CHUNKS, LATE_NANOS);
    assertThat(flushed).isFalse();
    runTicks(1, MANY_CHUNKS, LATE_NANOS);
    assertThat(flushed).isTrue();
    assertThat(pacer.recordChunk(flushTick)).isFalse();
  }

  @Test
  void runsEveryDelayedFlushAfterALongPause() {
    runTicks(100, MANY_CHUNKS, LATE_NANOS);
    AtomicBoolean flushed = new AtomicBoolean();
    assertThat(delaysChunkAfterFlush()).isTrue();
    pacer.delayFlush(pacer.getTick(), () -> flushed.set(true));
    runTicks(1, 0, MILLISECONDS.toNanos(1000));
    assertThat(flushed).isTrue();
  }

  @Test
  void stopsItsTimerWithoutChunks() {
    runTicks(100, MANY_CHUNKS, LATE_NANOS);
    runTicks(100, 0, PUNCTUAL_NANOS);
    assertThat(timer).isNull();
    assertThat(delaysChunkAfterFlush()).isFalse();
  }
}
