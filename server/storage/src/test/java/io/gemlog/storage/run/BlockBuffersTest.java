package io.gemlog.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockBuffersTest {
  private static final byte[] EMPTY = new byte[0];

  private final BlockBuffers buffers = new BlockBuffers(100);

  @Test
  void arraysAreReusedOnlyAfterTheirRelease() {
    byte[] first = buffers.growArray(EMPTY, 10);
    byte[] second = buffers.growArray(EMPTY, 10);
    byte[] grownFirst = buffers.growArray(first, 50);
    assertThat(second).isNotSameAs(first);
    assertThat(grownFirst).hasSize(50);

    buffers.releaseArrays();

    assertThat(buffers.growArray(EMPTY, 10)).isSameAs(grownFirst);
    assertThat(buffers.growArray(EMPTY, 10)).isSameAs(second);
  }

  @Test
  void arraysBeyondTheLimitAreNotRetained() {
    byte[] first = buffers.growArray(EMPTY, 60);
    byte[] second = buffers.growArray(EMPTY, 60);

    buffers.releaseArrays();

    assertThat(buffers.growArray(EMPTY, 60)).isSameAs(first);
    assertThat(buffers.growArray(EMPTY, 60)).isNotSameAs(second);
  }
}
