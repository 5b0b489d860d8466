package io.gemlog.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.MemoryAccount;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordQueueTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void firstEpochIsThatOfTheFirstRecordAfterAnyOperations(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RecordQueue queue = new RecordQueue(new MemoryAccount("records", Long.MAX_VALUE));
    long epoch = 0;
    for (int step = 0; step < 2000; step++) {
      epoch += random.nextInt(4) == 0 ? 1 : 0;
      queue.addLast(new ShardRecord(epoch, step, null, Change.NONE));
      switch (random.nextInt(4)) {
        case 0 -> queue.truncate(random.nextInt(queue.getSize()));
        case 1 -> queue.removeFirst();
        default -> {}
      }
      if (queue.getSize() > 0) {
        assertThat(queue.getFirstEpoch()).isEqualTo(queue.getRecord(0).epoch());
      }
    }
  }
}
