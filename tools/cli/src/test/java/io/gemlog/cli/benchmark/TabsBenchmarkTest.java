package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TabsBenchmarkTest {
  private static final String SMALL_WORKLOAD =
      " --json --rate 60 --warmup 2 --set tabs.count=30 --set cursors.periodSeconds=2"
          + " --set generator.eventLoops=2 --set cluster.servers=3 --set cluster.controllers=1"
          + " --set cluster.coresPerServer=0 --set cluster.shards=6";

  @Test
  void tabsOpenEditAndCloseOverTls() throws IOException {
    String arguments =
        "bench tabs --secure --set tabs.meanSeconds=5 --set appends.largeShare=0.1"
            + " --set tabs.largeRoom.count=5 --set tabs.largeRoom.editors=3"
            + SMALL_WORKLOAD;

    JsonNode result =
        SampledBenchmark.runUntilSampled(
            arguments,
            /* durationSeconds= */ 6,
            List.of("append", "delivery", "open", "presence", "editDelivery"),
            each -> {
              assertThat(each.required("violations")).isEmpty();
              assertThat(each.required("errors")).isEmpty();
            });

    assertThat(result.required("readBackLogCount").asLong()).isPositive();
  }

  @Test
  void tabsOfCrashedServerContinueOnOthers() throws IOException {
    String arguments = "bench failure crash tabs --duration 1" + SMALL_WORKLOAD;

    JsonNode worst = runCommand(arguments.split(" ")).parseJson().required("worst");

    assertThat(worst.required("reconnectionCount").asLong()).isPositive();
    assertThat(worst.required("longestSaveMillis").asDouble()).isPositive();
    assertThat(worst.required("failedSaveCount").asLong()).isZero();
    assertThat(worst.required("violationCount").asLong()).isZero();
  }
}
