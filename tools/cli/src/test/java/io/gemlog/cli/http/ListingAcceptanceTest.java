package io.gemlog.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lists 10 MB of names, which is more than the HTTP gateway holds at once. */
@Timeout(120)
final class ListingAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  private static final List<String> NAMES =
      IntStream.range(0, 21_000)
          .mapToObj(index -> "doc/%05d &+%s".formatted(index, "x".repeat(480)))
          .toList();

  @BeforeAll
  static void createLogs() {
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      for (int start = 0; start < NAMES.size(); start += 1_000) {
        NAMES.subList(start, start + 1_000).stream()
            .map(name -> client.append(name, new byte[0]))
            .toList()
            .forEach(CompletableFuture::join);
      }
      client.append("other", new byte[0]).join();
    }
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void httpWithoutLimitStreamsAllNames(HttpClient.Version version) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, CLUSTER.getCluster().getServer(1).getHttpUrl(), version);

      assertThat(parseNames(api.send("GET", "/v1/streams?prefix=doc/", "").body()))
          .isEqualTo(NAMES);
    }
  }

  @Test
  void httpLinksEachPageToTheNext() {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, CLUSTER.getCluster().getServer(1).getHttpUrl());
      List<List<String>> pages = new ArrayList<>();

      for (String query = "?prefix=doc/&limit=7000"; !query.isEmpty(); ) {
        var response = api.send("GET", "/v1/streams" + query, "");
        pages.add(parseNames(response.body()));
        query = HttpApi.getHeader(response, "Link").replaceAll("<(.*)>; rel=\"next\"", "$1");
      }

      assertThat(pages).map(List::size).containsExactly(7_000, 7_000, 7_000);
      assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(NAMES);
      HttpApi.assertError(api.send("GET", "/v1/streams?limit=10001", ""), 400, "limit=10001");
    }
  }

  @Test
  void commandPrintsAllNamesOrARange() {
    assertThat(CLUSTER.runCommand("list", "doc/").assertSuccess().lines().toList())
        .isEqualTo(NAMES);
    assertThat(
            CLUSTER
                .runCommand("list", "--after", NAMES.get(4), "--limit", "2")
                .assertSuccess()
                .lines())
        .containsExactly(NAMES.get(5), NAMES.get(6));
  }

  @Test
  void changesCommandContinuesFromItsCursorFile(@TempDir Path directory) {
    String cursorOption = "--cursor-file=" + directory.resolve("cursor");
    assertThat(CLUSTER.runCommand("changes", cursorOption).assertSuccess().lines().toList())
        .hasSize(NAMES.size() + 1)
        .contains(NAMES.getLast() + "\t1");
    CLUSTER.runCommand("append", "other", "data").assertSuccess();
    assertThat(CLUSTER.runCommand("changes", cursorOption, "--json").assertSuccess().lines())
        .containsExactly(
            "{\"log\":\"other\",\"firstEntryNumber\":1,\"lastEntryNumber\":2,\"createdAfter\":0,\"deleted\":false}");
    assertThat(CLUSTER.runCommand("changes", cursorOption).assertSuccess()).isEmpty();
  }

  private static List<String> parseNames(String json) {
    assertThat(json).startsWith("[\"").endsWith("\"]");
    return List.of(json.substring(2, json.length() - 2).split("\",\"", -1));
  }
}
