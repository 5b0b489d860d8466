package io.gemlog.cli.acceptance;

import static io.gemlog.runtime.security.Operation.ADMIN;
import static io.gemlog.runtime.security.Operation.APPEND;
import static io.gemlog.runtime.security.Operation.MANAGE;
import static io.gemlog.runtime.security.Operation.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.RawConnection;
import io.gemlog.cli.console.SubscriberQueue;
import io.gemlog.client.BackupClient;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.Presence;
import io.gemlog.client.RejectedException;
import io.gemlog.client.RejectedException.Reason;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCredentials;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.ControllerMessage.Probe;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.TokenKeys;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** TLS, tokens and node authentication on real processes. */
@Timeout(120)
final class SecurityAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 1, new LaunchOptions().enableSecurity());

  private static final Duration HOUR = Duration.ofHours(1);
  private static final byte[] DATA = {1};

  private final String prefix = UUID.randomUUID() + "/";
  private final String log = prefix + "log";
  private final LocalCredentials credentials = CLUSTER.getCluster().getCredentials();
  @TempDir Path directory;

  @Test
  void appendsAndSubscriptionSurviveFailover() throws Exception {
    List<byte[]> largeBatch = List.of(new byte[1 << 20], new byte[1 << 20]);
    try (GemlogClient client = createBuilder().token(issueToken(HOUR, READ, APPEND)).build()) {
      SubscriberQueue<Entry> entries = subscribe(client, log);
      long batchEnd =
          CLUSTER
              .appendWithThreeCopies(log, () -> client.appendBatch(log, largeBatch))
              .lastEntryNumber();

      LocalNode primary = CLUSTER.waitForThreeMembers(log).getFirst();
      primary.kill();
      client.appendIf(log, batchEnd, DATA).join();
      CLUSTER.getCluster().start();

      AtomicLong lastNumber = new AtomicLong(batchEnd + 1);
      CLUSTER.appendWithThreeCopies(
          log, () -> client.appendIf(log, lastNumber.getAndIncrement(), DATA));
      List<Entry> delivered = new ArrayList<>();
      while (delivered.size() < lastNumber.get()) {
        delivered.addAll(entries.takeItems());
      }
      assertThat(delivered)
          .extracting(Entry::number)
          .isEqualTo(LongStream.rangeClosed(1, lastNumber.get()).boxed().toList());
    }
  }

  @Test
  void presenceNeedsOnlyReadAndHasTheSubjectOfTheToken() throws Exception {
    var states = new LinkedBlockingQueue<PresenceState>();
    var denial = new CompletableFuture<Void>();
    try (GemlogClient reader = createBuilder().token(issueToken(HOUR, READ)).build();
        GemlogClient watcher = createBuilder().token(issueToken(HOUR, READ)).build()) {
      watcher.presence(log, states::addAll);
      reader.presence(log, _ -> {}).addDelegate("forged", 1, 1, DATA, new IgnoringListener(denial));
      reader.presence("other", new IgnoringListener(denial));

      assertThat(states.take().subject()).isEqualTo("editor");
      assertForbidden(denial, "operation=read on log=other");
    }
  }

  /** Reports only the end of a presence. */
  private record IgnoringListener(CompletableFuture<Void> end)
      implements Presence.Listener, Presence.DelegateListener {
    @Override
    public void onChanges(List<PresenceState> changes) {}

    @Override
    public void onRefusal(String message) {}

    @Override
    public void onSuperseded() {}

    @Override
    public void onError(Throwable failure) {
      end.completeExceptionally(failure);
    }
  }

  @Test
  void tokenLimitsOperationsAndPrefixes() throws Exception {
    LogProperties properties = LogProperties.of(Map.of("key", "value"));
    try (GemlogClient writer = createBuilder().token(issueToken(HOUR, APPEND)).build();
        GemlogClient reader = createBuilder().token(issueToken(HOUR, READ)).build();
        GemlogClient manager = createBuilder().token(issueToken(HOUR, MANAGE)).build()) {
      assertForbidden(writer.append("other", DATA), "operation=append on log=other");
      assertForbidden(writer.read(log, 1, 1), "operation=read");
      assertForbidden(writer.delete(log), "operation=manage");
      assertForbidden(writer.trim(log, 2), "operation=manage");
      assertForbidden(
          writer.appendBatchIf(log, WriteCondition.NONE, List.of(DATA), properties), "manage");
      assertForbidden(
          manager.appendBatchIf(log, WriteCondition.NONE, List.of(DATA), properties), "append");
      assertForbidden(reader.append(log, DATA), "operation=append");
      assertForbidden(reader.list(""), "prefix=\"\"");
      assertThatThrownBy(subscribe(reader, "other")::takeItems)
          .hasMessageContaining("operation=read");

      assertThat(writer.append(log, DATA).join().lastEntryNumber()).isEqualTo(1);
      manager.appendBatchIf(log, WriteCondition.NONE, List.of(), properties).join();
      assertThat(reader.list(prefix).join()).containsExactly(log);
      manager.delete(log).join();
    }
  }

  @Test
  void propertyUpdateCreatesALogOnlyWithAppend() throws Exception {
    LogProperties properties = LogProperties.of(Map.of("key", "value"));
    var ifAbsent =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ABSENT, LogProperties.EMPTY);
    try (GemlogClient manager = createBuilder().token(issueToken(HOUR, MANAGE)).build();
        GemlogClient owner = createBuilder().token(issueToken(HOUR, APPEND, MANAGE)).build()) {
      assertThatThrownBy(
              manager.appendBatchIf(log, WriteCondition.NONE, List.of(), properties)::join)
          .hasCauseInstanceOf(ConflictException.class);
      assertForbidden(
          manager.appendBatchIf(log, ifAbsent, List.of(), properties), "operation=append");

      owner.appendBatchIf(log, ifAbsent, List.of(), properties).join();
      manager.delete(log).join();
    }
  }

  @Test
  void importNeedsAdminAndManage() throws Exception {
    List<byte[]> batch = List.of(DATA);
    try (BackupClient manager =
            createBuilder().token(issueToken(HOUR, APPEND, MANAGE)).buildBackupClient();
        BackupClient admin = createBuilder().token(issueToken(HOUR, ADMIN)).buildBackupClient();
        BackupClient restorer =
            createBuilder().token(issueToken(HOUR, ADMIN, MANAGE)).buildBackupClient()) {
      assertForbidden(manager.importEntries(log, 5, 0, batch), "operation=admin");
      assertForbidden(admin.importEntries(log, 5, 0, batch), "operation=manage");
      assertForbidden(restorer.listNames(0, null), "operation=read");
      assertThat(restorer.importEntries(log, 5, 0, batch).join().lastEntryNumber()).isEqualTo(5);
    }
  }

  @Test
  void expiryEndsSubscription() throws Exception {
    String token = issueToken(Duration.ofSeconds(3), READ);
    try (GemlogClient client = createBuilder().token(token).build()) {
      SubscriberQueue<Entry> entries = subscribe(client, log);
      assertThatThrownBy(entries::takeItems).hasMessageContaining("expired at");
      assertForbidden(client.read(log, 1, 1), "expired at");
    }
  }

  @Test
  void refreshedTokensKeepEachAppendOnce() throws Exception {
    Duration lifetime = Duration.ofSeconds(3);
    ClientBuilder builder = createBuilder().tokenSupplier(() -> issueToken(lifetime, READ, APPEND));
    try (GemlogClient client = builder.build()) {
      SubscriberQueue<Entry> entries = subscribe(client, log);
      Instant end = Instant.now().plus(lifetime).plusSeconds(2);
      for (long number = 1; Instant.now().isBefore(end); number++) {
        assertThat(client.append(log, DATA).join().lastEntryNumber()).isEqualTo(number);
        assertThat(entries.takeItems()).extracting(Entry::number).containsExactly(number);
      }
    }
  }

  @Test
  void removingKeyRevokesItsTokens() throws Exception {
    String keyFile = "--token-key-file=" + credentials.getTokenKeyFile();
    String oldKeyId = TokenKeys.readFrom(credentials.getTokenKeyFile()).getNewestId();
    String oldToken = issueToken(HOUR, READ);
    CommandResult.runCommand("token", "add-key", keyFile).assertSuccess();
    String newToken = issueToken(HOUR, ADMIN);
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      waitUntilAnswered(node, newToken, Hello.class);
    }
    try (RawConnection session = connect(getServerAddress(), oldToken);
        GemlogClient client = createBuilder().token(oldToken).build()) {
      session.receive(Hello.class);
      SubscriberQueue<Entry> entries = subscribe(client, log);
      assertThat(client.getLastEntryNumber(log).join()).isZero();

      CommandResult.runCommand("token", "remove-key", oldKeyId, keyFile).assertSuccess();

      assertThat(session.receive(Refusal.class).message()).contains("key id");
      assertThatThrownBy(entries::takeItems).hasMessageContaining("key id");
    }
    assertThat(CLUSTER.runCommand("append", log, "a").assertSuccess()).isEqualTo("1\n");
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      waitUntilAnswered(node, oldToken, Refusal.class);
      assertThat(Files.readString(node.getLogFile())).doesNotContain(oldToken, newToken);
    }
  }

  @Test
  void clientIdOfAnotherSubjectHasItsOwnReceipts() throws IOException {
    WriteOperation append =
        new WriteOperation.Append(EntryBatch.of(List.of(DATA)), LogProperties.EMPTY);
    Write write =
        new Write(
            1, 0, 0, 1, System.currentTimeMillis(), LogName.of(log), WriteCondition.NONE, append);
    Address primary = CLUSTER.getMembers(log).getFirst().getAddress();
    List<Long> entryNumbers = new ArrayList<>();
    for (String subject : List.of("first", "second", "first")) {
      try (RawConnection session = connect(primary, issueToken(subject, HOUR, APPEND))) {
        entryNumbers.add(session.send(write).receive(WriteResult.class).lastEntryNumber());
      }
    }
    assertThat(entryNumbers).containsExactly(1L, 2L, 1L);
  }

  @Test
  void relayedClientKeepsItsLimits() throws IOException {
    List<LocalNode> members = CLUSTER.getMembers(log);
    try (RawConnection session = RawConnection.open(members.get(1).getAddress(), trustCluster())) {
      session.send(
          new Relay(members.get(0).getAddress()), createHello(Role.CLIENT, issueToken(HOUR, READ)));
      session.send(new Read(1, LogName.of(log), 1, 1, 1, false)).receive(ReadResult.class);

      session.send(new Read(2, LogName.of("other"), 1, 1, 1, false));
      assertThat(session.receive(Refusal.class).code()).isEqualTo(RefusalCode.FORBIDDEN);
      session.send(new FetchStatistics(3));
      assertThat(session.receive(Refusal.class).message()).contains("operation=admin");
    }
  }

  @Test
  void onlyCertificateOfThisClusterMakesNode() throws IOException {
    credentials.createNodeCertificate("other", "other-cluster");
    Path certificate = credentials.directory().resolve("other.pem");
    SslContextBuilder otherCluster =
        trustCluster()
            .keyManager(certificate.toFile(), certificate.resolveSibling("other.key").toFile());
    String token = issueToken(HOUR, Operation.values());
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      for (SslContextBuilder tls : List.of(trustCluster(), otherCluster)) {
        for (Role role : List.of(Role.SERVER, Role.CONTROLLER)) {
          try (RawConnection session = RawConnection.open(node.getAddress(), tls)) {
            assertThat(session.send(createHello(role, token)).receive(Goodbye.class).reason())
                .contains("needs a node certificate");
          }
        }
      }
      for (Message message :
          List.of(new Probe(node.getAddress(), false), createHello(Role.SERVER, token))) {
        try (RawConnection session = connect(node.getAddress(), token)) {
          assertThat(session.send(message).receive(Goodbye.class).reason())
              .contains("a client may not send");
        }
      }
    }
  }

  @Test
  void commandsExplainMissingOrWrongCredentials() throws IOException {
    String server = "--bootstrap=" + getServerAddress();
    String caFile = "--ca-file=" + credentials.getCaFile();
    String otherCaFile = "--ca-file=" + LocalCredentials.create(directory, "other").getCaFile();
    String tokenFile = "--token-file=" + directory.resolve("token");
    Files.writeString(directory.resolve("token"), issueToken(HOUR, APPEND));

    CommandResult.runCommand("read", log, server).assertFailure(1, "accepts only TLS");
    CommandResult.runCommand("read", log, server, caFile).assertFailure(1, "token is required");
    CommandResult.runCommand("read", log, server, tokenFile).assertFailure(1, "only through TLS");
    CommandResult.runCommand("read", log, server, otherCaFile).assertFailure(1, "TLS failed");
    CommandResult.runCommand("read", log, server.replace("127.0.0.1", "localhost"), caFile)
        .assertFailure(1, "TLS failed", "localhost");
    CommandResult.runCommand("admin", "drain", "server-1", server, caFile, tokenFile)
        .assertFailure(1, "operation=admin");
    CommandResult.runCommand("append", log, "a", server, caFile, tokenFile).assertSuccess();
  }

  private void waitUntilAnswered(LocalNode node, String token, Class<?> expectedType)
      throws IOException, InterruptedException {
    while (true) {
      try (RawConnection session = connect(node.getAddress(), token)) {
        if (expectedType.isInstance(session.receive(Message.class))) {
          return;
        }
      }
      Thread.sleep(100);
    }
  }

  static SubscriberQueue<Entry> subscribe(GemlogClient client, String log) {
    SubscriberQueue<Entry> entries = SubscriberQueue.ofEntries();
    client.subscribe(log, 1).subscribe(entries);
    return entries;
  }

  private static void assertForbidden(CompletableFuture<?> request, String expectedText) {
    assertThatThrownBy(request::join)
        .cause()
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejection -> assertThat(rejection.getReason()).isEqualTo(Reason.FORBIDDEN));
  }

  private String issueToken(Duration lifetime, Operation... operations) {
    return issueToken("editor", lifetime, operations);
  }

  private String issueToken(String subject, Duration lifetime, Operation... operations) {
    Instant expiry = Instant.now().plus(lifetime);
    return credentials.issueToken(
        new AccessToken(subject, List.of(operations), List.of(prefix), expiry));
  }

  private ClientBuilder createBuilder() throws IOException {
    return GemlogClient.builder(CLUSTER.getCluster().getBootstrapAddresses())
        .timeout(ClusterExtension.TIMEOUT)
        .tls(ClientTls.readFrom(credentials.getCaFile()));
  }

  private RawConnection connect(Address address, String token) throws IOException {
    return RawConnection.open(address, trustCluster()).send(createHello(Role.CLIENT, token));
  }

  private SslContextBuilder trustCluster() {
    return SslContextBuilder.forClient().trustManager(credentials.getCaFile().toFile());
  }

  private static Hello createHello(Role role, String token) {
    return RawConnection.createHello(CLUSTER.getCluster().getClusterId(), role, 1, token);
  }

  private static Address getServerAddress() {
    return CLUSTER.getCluster().getServer(1).getAddress();
  }
}
