package io.gemlog.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Deleted names have no limit, so the heap of a merge must not grow with their count. */
final class DroppedLogsTest {
  @Test
  @ExpectedToFail(
      value = "a merge keeps a removal for each name of a dropped shard until it ends",
      withExceptions = AssertionError.class)
  void removalsOfOneMergeTakeAtMostOneMebibyte() {
    DroppedLogs dropped = new DroppedLogs(new NameHasher(1, 2));

    for (int index = 0; index < 200_000; index++) {
      dropped.addLog(/* replicaId= */ 1, LogName.of("doc/" + index));
    }

    assertThat(
            dropped.getRemovalsByReplicaId().values().stream().mapToLong(ByteWriter::getSize).sum())
        .isLessThanOrEqualTo(1 << 20);
  }
}
