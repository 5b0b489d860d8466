package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureBenchmarkTest {
  @Test
  void crashLosesNoSaveAndReturnsToThreeCopies() throws IOException {
    String arguments =
        "bench failure crash --json --rate 100 --warmup 0 --duration 1 --set logs.count=100"
            + " --set generator.clients=2 --set cluster.servers=3 --set cluster.controllers=1"
            + " --set cluster.shards=6";

    JsonNode worst = runCommand(arguments.split(" ")).parseJson().required("worst");

    assertThat(worst.required("longestSaveMillis").asDouble()).isPositive();
    assertThat(worst.required("threeCopiesMillis").asDouble()).isPositive();
    assertThat(worst.required("underReplicatedCount").asLong()).isPositive();
    assertThat(worst.required("failedSaveCount").asLong()).isZero();
  }

  @Test
  void timelineHasTheStepsOfATakeoverInOrder() throws IOException {
    String arguments =
        "bench failure pause --timeline --json --rate 200 --warmup 0 --duration 8"
            + " --set logs.count=100 --set generator.clients=2 --set cluster.servers=4"
            + " --set cluster.controllers=1 --set cluster.shards=8";

    JsonNode worst = runCommand(arguments.split(" ")).parseJson().required("worst");

    // No server proposes anything if the leader suspends the paused one first.
    assertThat(List.of("Received", "Installed", "Acknowledged", "WriteAnswered"))
        .map(step -> worst.required("takeover" + step + "FirstMillis").asDouble())
        .isSorted();
  }

  @Test
  void unknownScenarioListsTheKnownOnes() {
    runCommand("bench", "failure", "flood").assertFailure(2, "scenario=flood", "disk-stalls");
  }
}
