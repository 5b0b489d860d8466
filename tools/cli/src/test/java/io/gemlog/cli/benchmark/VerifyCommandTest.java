package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class VerifyCommandTest {
  @Test
  @Timeout(600)
  void promisesHoldWhileProcessesFailUnderLoad() {
    CommandResult result =
        runCommand(
            "verify",
            "--servers=3",
            "--logs=8",
            "--faults=PAUSE_PRIMARY,WIPE_TWO_MEMBERS,KILL_CLUSTER,PAUSE_PRIMARY_WITH_CLOCK_BEHIND",
            "--faults=STAGGERED_KILL_WIPE_PRIMARY");

    assertThat(result.output())
        .asString()
        .contains("PASSED", "Checked 28 of 28 promises")
        .containsPattern("[1-9]\\d* entries above 100 kB")
        .containsPattern("clocks from -(59\\d|60\\d) s to \\+(59\\d|60\\d) s")
        .containsPattern("up to [0-2] s behind and [0-2] s ahead");
    result.assertSuccess();
  }

  @Test
  void existingClusterTakesNoFaults() {
    runCommand("verify", "--directory=unused", "--duration=1", "--faults=KILL_PRIMARY")
        .assertFailure(2, "--faults");
  }

  @Test
  void existingClusterNeedsADuration() {
    runCommand("verify", "--directory=unused").assertFailure(2, "--duration");
  }
}
