package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class AdvertisedAddressAcceptanceTest {
  @Test
  void statusDoesNotNeedAConfiguredController(@TempDir Path directory) throws IOException {
    ClusterLayout layout = ClusterLayout.onFreePorts(1, 3).withShardCount(1);
    LaunchOptions options =
        new LaunchOptions().putSetting(Role.SERVER, "http-operation-timeout", "50s");
    try (TemporaryCluster temporary = TemporaryCluster.start(directory, layout, options);
        HttpClient client = HttpClient.newHttpClient()) {
      LocalNode server = temporary.getCluster().getServer(1);
      LocalNode controller = temporary.getCluster().getNodes(Role.CONTROLLER).getFirst();
      server.stop();
      options.putSetting(Role.SERVER, "controllers", controller.getAddress().toString());
      temporary.getCluster().startNode(server.getId());
      HttpApi api = new HttpApi(client, server.getHttpUrl());
      assertThat(api.send("PUT", "/v1/stream/log", "a").statusCode()).isEqualTo(201);

      controller.stop();

      // This waits for the election.
      CommandResult.runCommand(
              "admin", "wait", "--timeout=60", "--bootstrap=" + server.getAddress())
          .assertSuccess();

      assertThat(api.send("GET", "/status", "").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void httpApiDoesNotNeedTheAdvertisedAddressOfItsServer(@TempDir Path directory)
      throws IOException {
    ClusterLayout layout = ClusterLayout.onFreePorts(1, 1).withShardCount(1);
    LaunchOptions options =
        new LaunchOptions().putSetting(Role.SERVER, "http-operation-timeout", "50s");
    try (TemporaryCluster temporary = TemporaryCluster.start(directory, layout, options);
        HttpClient client = HttpClient.newHttpClient()) {
      LocalNode server = temporary.getCluster().getServer(1);
      server.stop();
      // The server listens on 127.0.0.1 only.
      options.putSetting(Role.SERVER, "address", "127.0.0.9:" + server.getAddress().port());
      temporary.getCluster().startNode(server.getId());
      HttpApi api = new HttpApi(client, server.getHttpUrl());

      assertThat(api.send("PUT", "/v1/stream/log", "a").statusCode()).isEqualTo(201);
      assertThat(api.send("GET", "/v1/stream/log", "").body()).isEqualTo("a");
    }
  }
}
