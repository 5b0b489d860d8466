package io.gemlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
  @Test
  void noLearnerWaitsForASiblingOfTheSoleMember() {
    Member member = new Member(Partitions.getId(2, /* partition= */ 1), /* incarnation= */ 1);
    ShardConfiguration configuration =
        new ShardConfiguration(0, 1, 1, List.of(member), List.of(2, 1, 3), RecoveryHistory.EMPTY);

    assertThat(Retention.listPrecedingLearners(configuration, 1)).isEmpty();
    assertThat(Retention.listPrecedingLearners(configuration, 3)).containsExactly(1);
  }
}
