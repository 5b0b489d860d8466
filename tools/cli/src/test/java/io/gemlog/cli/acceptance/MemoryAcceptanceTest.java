package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Servers with 512 MiB and default settings survive the largest legal requests. */
@Timeout(180)
final class MemoryAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3, 1, new LaunchOptions().addJvmOptions(NodeId.Role.SERVER, List.of("-XX:MaxRAM=512m")));

  private final String log = UUID.randomUUID().toString();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final GemlogClient client = register(CLUSTER.createClientBuilder().build());

  @AfterEach
  void verifyServers() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    assertThat(CLUSTER.getCluster().getNodes()).allMatch(LocalNode::isRunning);
  }

  @Test
  void largestEntriesOfManyClientsAreStoredAndSurviveACrash() throws IOException {
    List<GemlogClient> clients = createClients(8);
    int logCount = 32;
    runConcurrently(
        logCount,
        index ->
            clients.get(index % clients.size()).append(log + index, createLargestEntry(index)));

    LocalNode.killAll(CLUSTER.getCluster().getNodes(NodeId.Role.SERVER));
    CLUSTER.getCluster().start();

    assertThat(
            runConcurrently(
                logCount,
                index ->
                    clients
                        .get(index % clients.size())
                        .read(log + index, 1, 2)
                        .thenApply(
                            slice ->
                                slice.entries().size() == 1
                                    && Arrays.equals(
                                        slice.entries().getFirst().data(),
                                        createLargestEntry(index)))))
        .containsOnly(true);
  }

  @Test
  void overloadFromHundredsOfClientsIsAcknowledged() {
    List<GemlogClient> clients = createClients(200);
    byte[] entry = new byte[2 << 10];

    runConcurrently(
        120_000, index -> clients.get(index % clients.size()).append(log + index / 200, entry));

    assertThat(runConcurrently(600, index -> client.getLastEntryNumber(log + index)))
        .containsOnly(200L);
  }

  @Test
  void subscriptionsWithLargeConditionsAreRefusedAndOthersAreServed() throws IOException {
    client.append(log, new byte[1]).join();
    WriteCondition condition =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER,
            WriteCondition.Existence.ANY,
            LogProperties.of(Map.of("k".repeat(250_000), "")));
    LocalNode primary = CLUSTER.getMembers(log).getFirst();
    RawConnection connection = connectClient(primary);

    for (int requestId = 1; requestId <= 2_000; requestId++) {
      connection.send(new Subscribe(requestId, LogName.of(log), 2, 1, condition));
    }

    assertThat(connection.receive(Refusal.class).message())
        .contains("memory limit", "subscriptions");
    assertThat(
            connectClient(primary)
                .send(new Subscribe(1, LogName.of(log), 1, 1, WriteCondition.NONE))
                .receive(Delivery.class)
                .entries())
        .hasSize(1);
  }

  @Test
  void messageThatWouldExpandBeyondTheHeapIsRefused() throws IOException {
    Message names =
        new ListResult(1, Collections.nCopies(7_000_000, LogName.of("a")), true, true, false);

    assertThat(
            connectClient(CLUSTER.getCluster().getServer(1))
                .send(names)
                .receive(Goodbye.class)
                .reason())
        .contains("list elements=7000000");
  }

  @Test
  void connectionsThatDoNotReadLeaveCapacityForOthers() throws IOException {
    client.append(log, new byte[1 << 20]).join();
    LocalNode primary = CLUSTER.getMembers(log).getFirst();
    Message[] reads =
        IntStream.rangeClosed(1, 16)
            .mapToObj(id -> new Read(id, LogName.of(log), 1, 1, 1, false))
            .toArray(Message[]::new);

    for (int count = 0; count < 1_500; count++) {
      connectClient(primary).send(reads);
    }

    client.append(log, new byte[] {7}).join();
    assertThat(client.readLast(log, 1).join().entries().getFirst().data()).containsExactly(7);
  }

  @Test
  void incompleteBodiesLeaveCapacityForMetricsAndSmallRequests() throws IOException {
    HttpApi api = connectHttp();
    URI url = URI.create(api.baseUrl());
    String request =
        "POST /v1/stream/%s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: 8000\r\n\r\n%s"
            .formatted(log, "x".repeat(4000));
    for (int count = 0; count < 11_000; count++) {
      register(new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort()))
          .getOutputStream()
          .write(request.getBytes(UTF_8));
    }

    assertThat(api.send("GET", "/metrics", "").statusCode()).isEqualTo(200);
    assertThat(
            api.send("PUT", "/v1/stream/" + log, "small", "Content-Type", "text/plain")
                .statusCode())
        .isEqualTo(201);
    assertThat(api.send("GET", "/v1/stream/" + log, "").body()).isEqualTo("small");
  }

  @Test
  void largestBodiesWaitForMemory() {
    HttpApi api = connectHttp();
    String path = "/v1/stream/" + log;
    api.send("PUT", path, "", "Content-Type", "text/plain");
    String body = "x".repeat(Limits.MAX_ENTRY_BYTES);

    assertThat(
            runConcurrently(
                10, _ -> api.sendAsync("POST", path, body, "Content-Type", "text/plain")))
        .allSatisfy(
            response -> assertThat(response.statusCode()).as(response.body()).isEqualTo(204));
  }

  @Test
  void largestChunkedBodiesWaitForMemory() {
    HttpApi api = connectHttp();
    client.append(log, new byte[1]).join();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(api.baseUrl() + "/v1/stream/" + log))
            .version(api.version())
            .header("Content-Type", "application/octet-stream")
            .POST(
                HttpRequest.BodyPublishers.fromPublisher(
                    HttpRequest.BodyPublishers.ofByteArray(createLargestEntry(0))))
            .build();

    assertThat(
            runConcurrently(
                10, _ -> api.client().sendAsync(request, HttpResponse.BodyHandlers.discarding())))
        .extracting(HttpResponse::statusCode)
        .containsOnly(204);
  }

  private static byte[] createLargestEntry(int index) {
    byte[] entry = new byte[Limits.MAX_ENTRY_BYTES];
    Arrays.fill(entry, (byte) index);
    return entry;
  }

  private static <T> List<T> runConcurrently(int count, IntFunction<CompletableFuture<T>> request) {
    List<CompletableFuture<T>> futures = IntStream.range(0, count).mapToObj(request).toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }

  private List<GemlogClient> createClients(int count) {
    NettyRuntime runtime = register(new NettyRuntime("clients", Throwable::printStackTrace));
    return IntStream.range(0, count)
        .mapToObj(_ -> register(CLUSTER.createClientBuilder().build(runtime, runtime)))
        .toList();
  }

  private RawConnection connectClient(LocalNode server) throws IOException {
    return register(RawConnection.open(server.getAddress()))
        .send(RawConnection.createHello("", Role.CLIENT, resources.size(), ""));
  }

  private HttpApi connectHttp() {
    return new HttpApi(
        register(HttpClient.newHttpClient()), CLUSTER.getCluster().getServer(1).getHttpUrl());
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.add(resource);
    return resource;
  }
}
