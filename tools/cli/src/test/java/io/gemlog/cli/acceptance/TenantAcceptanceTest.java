package io.gemlog.cli.acceptance;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.runtime.security.Operation.ADMIN;
import static io.gemlog.runtime.security.Operation.APPEND;
import static io.gemlog.runtime.security.Operation.MANAGE;
import static io.gemlog.runtime.security.Operation.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Grants, revocations, quotas and prefix deletions on the real processes of a secure cluster. */
@Timeout(120)
final class TenantAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 1, new LaunchOptions().enableSecurity());

  private static final byte[] DATA = {1};

  private final LocalCluster cluster = CLUSTER.getCluster();
  private final HttpApi api = HttpApi.connectSecurely(cluster, HttpClient.Version.HTTP_1_1);
  private final String subject = "user-" + UUID.randomUUID();
  private final String prefix = UUID.randomUUID() + "/";
  private final String path = "/v1/stream/" + prefix;

  @AfterEach
  void closeClient() {
    api.client().shutdownNow();
  }

  @Test
  void grantCoversExactlyItsLogWithItsSnapshots() throws IOException {
    String token =
        CommandResult.runCommand(
                "token",
                "issue",
                "--token-key-file=" + cluster.getCredentials().getTokenKeyFile(),
                "--subject=" + subject,
                "--operations=read,append",
                "--log=" + prefix + "7",
                "--grant=read:log=" + prefix + "8")
            .assertSuccess()
            .strip();

    assertThat(send("PUT", path + "7", "a", token).statusCode()).isEqualTo(201);
    assertThat(send("PUT", "/v1/snapshot/" + prefix + "7?at=1", "a", token).statusCode())
        .isBetween(200, 204);
    assertThat(send("GET", path + "8", "", token).statusCode()).isEqualTo(404);
    assertError(send("PUT", path + "8", "a", token), 403, "operation=append");
    assertError(send("GET", path + "70", "", token), 403, "operation=read");
    assertError(send("GET", "/v1/streams?prefix=" + prefix + "7", "", token), 403, "prefix=");
    try (GemlogClient client = connectClient(token)) {
      assertThat(client.append(prefix + "7", DATA).join().lastEntryNumber()).isEqualTo(2);
      assertThatThrownBy(client.append(prefix + "70", DATA)::join)
          .hasMessageContaining("operation=append");
    }
  }

  @Test
  void revocationEndsLiveReadsAndSparesLaterTokensAndOtherSubjects() throws Exception {
    String token = issueToken(subject, READ, APPEND, MANAGE);
    String undatedToken =
        cluster
            .getCredentials()
            .issueToken(new AccessToken(subject, List.of(READ), List.of(prefix), getExpiry()));
    String otherToken = issueToken("other", READ);
    send("PUT", path + "log", "a", token);
    HttpResponse<Stream<String>> events =
        api.openStream(path + "log?offset=now&live=sse", "Authorization", "Bearer " + token);
    try (GemlogClient client = connectClient(token);
        AdminClient admin = connectAdmin(token)) {
      var entries = SecurityAcceptanceTest.subscribe(client, prefix + "log");
      assertThat(entries.takeItems()).hasSize(1);

      String output = CLUSTER.runCommand("admin", "revoke", "--subject", subject).assertSuccess();

      assertThat(output).contains("are revoked").doesNotContain("not confirmed");
      // Without the revocation, the response would last at least three quarters of sse-lifetime.
      CompletableFuture.supplyAsync(events.body()::toList).get(30, TimeUnit.SECONDS);
      assertThatThrownBy(entries::takeItems).hasMessageContaining("is revoked");
      assertThatThrownBy(admin.getTenants().deletePrefix(prefix, Duration.ofSeconds(5))::join)
          .hasMessageContaining("is revoked");
    }
    assertError(send("GET", path + "log", "", token), 401, "is revoked");
    assertError(send("GET", path + "log", "", undatedToken), 401, "iat");
    assertThat(send("GET", path + "log", "", otherToken).body()).isEqualTo("a");
    assertThat(send("GET", path + "log", "", issueToken(subject, READ)).body()).isEqualTo("a");
  }

  @Test
  void serverThatMissedARevocationAcceptsNoTokenUntilItHasLoadedIt() throws Exception {
    String token = issueToken(subject, READ);
    LocalNode server = cluster.getServer(1);
    LocalNode controller = cluster.getNode(NodeId.parse("controller-1"));
    server.kill();
    assertThat(CLUSTER.runCommand("admin", "revoke", "--subject", subject).assertSuccess())
        .endsWith("; not confirmed by server-1\n");
    controller.kill();

    CLUSTER.runCommand("cluster", "start", "--node", "server-1").assertSuccess();
    assertError(waitForResponse(token), 503, "has not yet loaded the revocations");

    cluster.start();
    assertError(send("GET", path + "log", "", token), 401, "is revoked");
  }

  @Test
  void pausedServerServesNoWaitingRequestOfARevokedToken() throws Exception {
    String token = issueToken(subject, READ, APPEND);
    String otherToken = issueToken("other", READ);
    send("PUT", path + "log", "a", token);
    LocalNode server = cluster.getServer(1);
    HttpApi multiplexed = HttpApi.connectSecurely(cluster, HttpClient.Version.HTTP_2);
    String[] header = {"Authorization", "Bearer " + token};
    assertThat(multiplexed.send("GET", path + "log", "", header).body()).isEqualTo("a");
    List<CompletableFuture<HttpResponse<String>>> revoked = new ArrayList<>();
    CompletableFuture<HttpResponse<String>> other;

    server.pause();
    try {
      assertThat(CLUSTER.runCommand("admin", "revoke", "--subject", subject).assertSuccess())
          .contains("not confirmed by server-1");
      for (int index = 0; index < 10; index++) {
        revoked.add(multiplexed.sendAsync("GET", path + "log", "", header));
        revoked.add(multiplexed.sendAsync("PUT", path + "late-" + index, "", header));
      }
      other = api.sendAsync("GET", path + "log", "", "Authorization", "Bearer " + otherToken);
      Thread.sleep(200); // Lets the requests reach the sockets.
    } finally {
      server.resume();
    }

    revoked.forEach(response -> assertError(response.join(), 401, "is revoked"));
    assertThat(other.join().body()).isEqualTo("a");
    assertThat(CLUSTER.runCommand("list", prefix).assertSuccess()).isEqualTo(prefix + "log\n");
    multiplexed.client().shutdownNow();
  }

  @Test
  void tokensWorkWithoutControllers() throws Exception {
    String token = issueToken(subject, READ, APPEND);
    send("PUT", path + "log", "a", token);
    cluster.start();
    cluster.getNode(NodeId.parse("controller-1")).kill();
    try (GemlogClient client = connectClient(token)) {
      TimeUnit.NANOSECONDS.sleep(Revocation.MAX_DELAY_NANOS);

      assertThat(send("GET", path + "log", "", token).body()).isEqualTo("a");
      assertThat(client.append(prefix + "log", DATA).join().lastEntryNumber()).isEqualTo(2);
    } finally {
      cluster.start();
    }
  }

  @Test
  void quotaRefusesOnlyItsTenant() throws IOException {
    String token = issueToken(subject, READ, APPEND, MANAGE);
    send("PUT", path + "free/0", "x".repeat(99), token);
    send("PUT", path + "free/1", "x".repeat(99), token);
    CLUSTER
        .runCommand("admin", "quota", "set", prefix + "free/", "--max-logs=2", "--max-bytes=1KiB")
        .assertSuccess();

    assertError(send("PUT", path + "free/2", "x", token), 429, "quota-exceeded", "maxLogs=2");
    assertThat(send("PUT", path + "free/0", "", token).statusCode()).isEqualTo(200);
    assertThat(send("PUT", path + "paying/0", "x", token).statusCode()).isEqualTo(201);
    CLUSTER
        .runCommand("append", prefix + "free/0", "x".repeat(900))
        .assertFailure(1, "maxBytes=1024");
    JsonNode usage = CLUSTER.runCommand("admin", "usage", prefix + "free/", "--json").parseJson();
    assertThat(usage.get("logCount").asInt()).isEqualTo(2);
    assertThat(usage.get("bytes").asInt()).isBetween(200, 400);
    assertThat(CLUSTER.runCommand("admin", "quota", "list").assertSuccess())
        .containsPattern(prefix + "free/ +2 +1024 +-");

    CLUSTER.runCommand("admin", "quota", "remove", prefix + "free/").assertSuccess();
    assertThat(send("PUT", path + "free/2", "x", token).statusCode()).isEqualTo(201);
  }

  @Test
  void httpAdministersTenantsWithTheRightTokensAndParameters() {
    String admin = issueToken("operator", ADMIN);
    String token = issueToken(subject, READ, APPEND);
    String quota = "/v1/quota?prefix=" + prefix;

    assertError(send("PUT", quota + "&maxLogs=1", "", token), 403, "operation=admin");
    assertError(send("PUT", quota + "&maxlogs=1", "", admin), 400, "parameter=maxlogs");
    assertError(send("PUT", quota + "&bytesPerSecond=0", "", admin), 400, "minimum of 1");
    assertError(send("POST", "/v1/deletion?prefix=" + prefix, "", token), 403, "manage");
    assertThat(send("PUT", quota + "&bytesPerSecond=1", "", admin).statusCode()).isEqualTo(200);
    send("PUT", path + "log", "x".repeat(1000), token);
    HttpResponse<String> limited =
        api.send(
            "POST",
            path + "log",
            "x",
            "Authorization",
            "Bearer " + token,
            "Content-Type",
            "application/octet-stream");

    assertError(limited, 429, "rate-limited", "bytesPerSecond=1");
    assertThat(HttpApi.getHeader(limited, "Retry-After")).isEqualTo("1");
    assertThat(send("GET", "/v1/usage?prefix=" + prefix, "", admin).body())
        .contains("\"bytesPerSecond\":1");
    assertThat(send("POST", "/v1/revoke?subject=" + subject, "", admin).body())
        .contains("\"unconfirmedServers\":[]");
    assertError(send("GET", path + "log", "", token), 401, "is revoked");
  }

  @Test
  void prefixIsDeletedWithManageOnAllOfIt() throws IOException {
    String token = issueToken(subject, READ, APPEND, MANAGE);
    for (String name : List.of("a/1", "a/2", "ab", "b/1", "c/1")) {
      send("PUT", path + name, "x", token);
    }

    CLUSTER.runCommand("delete", "--prefix", prefix + "a/").assertSuccess();
    assertThat(send("POST", "/v1/deletion?prefix=" + prefix + "b/", "", token).statusCode())
        .isEqualTo(204);
    try (AdminClient admin = connectAdmin(token)) {
      admin.getTenants().deletePrefix(prefix + "c/", ClusterExtension.TIMEOUT).join();
      assertThatThrownBy(admin.getTenants().deletePrefix("x", ClusterExtension.TIMEOUT)::join)
          .hasMessageContaining("operation=manage");
      assertThatThrownBy(admin.getTenants().listQuotas()::join)
          .hasMessageContaining("operation=admin");
    }

    assertThat(CLUSTER.runCommand("list", prefix).assertSuccess()).isEqualTo(prefix + "ab\n");
    assertError(
        send("POST", "/v1/deletion?version=1&prefix=" + prefix + "b/", "", token),
        412,
        "version-changed");
    CLUSTER.runCommand("delete", "--prefix", "").assertFailure(2, "every log");
    CLUSTER.runCommand("delete", "log", "--prefix", "x").assertFailure(2, "either");
  }

  private HttpResponse<String> waitForResponse(String token) throws InterruptedException {
    while (true) {
      try {
        return send("GET", path + "log", "", token);
      } catch (CompletionException notListening) {
        Thread.sleep(100);
      }
    }
  }

  private HttpResponse<String> send(String method, String target, String body, String token) {
    return api.send(method, target, body, "Authorization", "Bearer " + token);
  }

  private GemlogClient connectClient(String token) {
    return CLUSTER.createClientBuilder().tls(readTls()).token(token).build();
  }

  private AdminClient connectAdmin(String token) {
    return AdminClient.connect(
        cluster.getBootstrapAddresses(), ClusterExtension.TIMEOUT, readTls(), () -> token);
  }

  private ClientTls readTls() {
    try {
      return ClientTls.readFrom(cluster.getCredentials().getCaFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String issueToken(String holder, Operation... operations) {
    return cluster
        .getCredentials()
        .issueToken(
            new AccessToken(
                holder,
                List.of(operations),
                List.of(prefix),
                List.of(),
                Instant.now(),
                getExpiry()));
  }

  private static Instant getExpiry() {
    return Instant.now().plus(Duration.ofHours(1));
  }
}
