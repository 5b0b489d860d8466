package io.gemlog.cli.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SessionBenchmarkTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void sessionsOnRestartingClientsGetCorrectAnswers() throws IOException {
    String arguments =
        "bench cold-morning --json --rate 10 --warmup 0 --set logs.count=10"
            + " --set documents.count=5 --set sessions.editors=20 --set sessions.viewers=20"
            + " --set sessions.pauseSeconds=0.2 --set sessions.clients=4"
            + " --set sessions.restartPeriodSeconds=0.2 --set cluster.controllers=1"
            + " --set cluster.shards=6 --set cluster.coresPerServer=0";

    JsonNode result =
        SampledBenchmark.runUntilSampled(
            arguments,
            /* durationSeconds= */ 2,
            List.of("open", "edit"),
            each -> assertThat(each.required("violationCount").asInt()).isZero());

    assertThat(result.has("removedMemberCount")).isTrue();
  }
}
