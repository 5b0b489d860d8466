package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ColdReadBenchmarkTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void everyInterfaceReturnsADocumentOfSeveralPages() throws IOException {
    String arguments =
        "bench cold-read --json --set logs.count=10 --set logs.activeCount=1"
            + " --set logs.initialActiveEntries=15000 --set cluster.controllers=1"
            + " --set cluster.shards=6 --set cluster.coresPerServer=0";

    JsonNode result = runCommand(arguments.split(" ")).parseJson();

    assertThat(result.required("violationCount").asInt()).isZero();
    assertThat(result.required("http").required("millis")).hasSize(1);
  }
}
