package io.gemlog.bench.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoreAssignmentTest {
  @Test
  void repeatedCoreLeavesTheOthersToTheGenerator() throws IOException {
    List<Integer> allowed = CoreAssignment.readAllowedCores(ProcessHandle.current());
    assumeTrue(allowed.size() >= 2);
    List<Integer> repeated = Collections.nCopies(allowed.size(), allowed.getFirst());

    try (var assignment =
        CoreAssignment.reserveCores(repeated.size(), CoreAssignment.formatCoreList(repeated))) {
      assertThat(assignment.getServerCores()).isEqualTo(repeated);
      assertThat(CoreAssignment.readAllowedCores(ProcessHandle.current()))
          .isEqualTo(allowed.subList(1, allowed.size()));
    }
  }
}
