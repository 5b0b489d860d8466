package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FrameBuffersTest {
  private static final int CONNECTION_COUNT = 200;

  private final FrameBuffers buffers = new FrameBuffers();

  @Test
  void occasionalLongFramesAmongManyConnectionsAllocateNoArrays() {
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int round = 0; round < 3 * CONNECTION_COUNT; round++) {
      List<ByteWriter> frames = new ArrayList<>();
      for (int connection = 0; connection < CONNECTION_COUNT; connection++) {
        ByteWriter frame = buffers.acquireFrame();
        boolean isLong = connection == round / 2 % CONNECTION_COUNT;
        frame.skipBytes(isLong ? NettyConnection.TARGET_FRAME_BYTES : 1000);
        arrays.add(frame.getArray());
        frames.add(frame);
      }
      frames.forEach(buffers::releaseFrame);
    }

    assertThat(arrays.size()).isEqualTo(CONNECTION_COUNT);
  }

  @Test
  void framesThatGrowInTurnsKeepTheirContents() {
    List<ByteWriter> frames = new ArrayList<>();
    for (int size = 0; size < 300_000; size++) {
      if (size % 50_000 == 0) {
        frames.add(buffers.acquireFrame());
      }
      for (int index = 0; index < frames.size(); index++) {
        frames.get(index).writeByte(index + 1);
      }
    }

    for (int index = 0; index < frames.size(); index++) {
      ByteWriter frame = frames.get(index);
      byte[] expected = new byte[300_000 - 50_000 * index];
      Arrays.fill(expected, (byte) (index + 1));
      assertThat(Arrays.copyOfRange(frame.getArray(), Frames.HEADER_BYTES, frame.getSize()))
          .isEqualTo(expected);
    }
  }
}
