package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gemlog.cli.CommandResult;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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
  void timelineHasTheStepsOfATakeoverInOrder() throws IOException, InterruptedException {
    String arguments =
        "bench failure pause --timeline --json --rate 200 --warmup 0 --duration 8"
            + " --set logs.count=100 --set generator.clients=2 --set cluster.servers=4"
            + " --set cluster.controllers=1 --set cluster.shards=8";
    ProcessBuilder builder = CommandResult.createProcess(arguments.split(" "));
    // A drill or a stall would otherwise move the server's primaries before its pause.
    builder
        .environment()
        .putAll(
            Map.of(
                "GEMLOG_DRILL_RATE", "1000000",
                "GEMLOG_MIN_SUSPENSION_TIMEOUT", "2s",
                "GEMLOG_FAILURE_TIMEOUT", "4s",
                "GEMLOG_SOLE_FAILURE_TIMEOUT", "30s",
                "GEMLOG_STALL_TIMEOUT", "30s",
                "GEMLOG_SOLE_STALL_TIMEOUT", "30s",
                "GEMLOG_SLOW_PEER_TIMEOUT", "30s"));

    JsonNode worst = CommandResult.runProcess(builder).parseJson().required("worst");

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
