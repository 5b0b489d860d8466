package io.gemlog.cli;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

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
            "--faults=PAUSE_PRIMARY,WIPE_TWO_MEMBERS,KILL_CLUSTER");

    assertThat(result.output()).asString().contains("PASSED");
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
