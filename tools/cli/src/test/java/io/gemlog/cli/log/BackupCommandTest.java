package io.gemlog.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.backup.BackupDirectory;
import io.gemlog.backup.BackupExport;
import io.gemlog.backup.BackupRestore;
import io.gemlog.backup.Progress;
import io.gemlog.backup.Snapshot;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.DirectoryFiles;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.BackupClient;
import io.gemlog.client.ConflictException;
import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantCommand.ImportRules;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupCommandTest {
  private static final LogProperties CLOSED = LogProperties.of(Map.of("closed", "true"));
  private static final int SMALL_LOG_COUNT = 5_000;
  private static final int FRAME_HEADER_BYTES = 8;

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private Path backup;
  private LocalCluster source;
  private BackupClient client;

  @BeforeEach
  void startSource() throws IOException {
    backup = directory.resolve("backup");
    source = startCluster(1, 2);
    client = connect(source);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void restoresIncrementalExportsToAnotherLayout() throws IOException {
    IntStream.range(0, SMALL_LOG_COUNT)
        .mapToObj(index -> client.append("small/" + index, encode("s" + index)))
        .toList()
        .forEach(CompletableFuture::join);
    for (String log : List.of("grown", "trimmed", "emptied", "deleted", "recreated", "closed")) {
      client.appendBatch(log, List.of(encode("a"), encode(""), encode("c"))).join();
    }
    client.appendBatch("large", Collections.nCopies(6, new byte[1 << 20])).join();
    client.append("large", new byte[Limits.MAX_ENTRY_BYTES]).join();
    assertThat(runBackup(source, "export").assertSuccess())
        .contains("snapshot=1 ", "entries=5025 ");

    client.append("grown", encode("d")).join();
    client.trim("trimmed", 3).join();
    client.trim("large", 4).join();
    client.trim("emptied", 4).join();
    client.delete("deleted").join();
    client.delete("recreated").join();
    client.append("recreated", encode("new")).join();
    client.append("recreated-trimmed", encode("a")).join();
    client.delete("recreated-trimmed").join();
    client.append("recreated-trimmed", encode("b")).join();
    client.trim("recreated-trimmed", 3).join();
    // Together, these properties exceed the limit of one write.
    for (String key : List.of("a", "m", "z")) {
      LogProperties large = LogProperties.of(Map.of(key, key.repeat(200_000)));
      client.appendBatchIf("closed", WriteCondition.NONE, List.of(), large).join();
    }
    client.appendBatchIf("closed", WriteCondition.NONE, List.of(), CLOSED).join();
    client.appendBatchIf("no-entries", WriteCondition.NONE, List.of(), CLOSED).join();
    runBackup(source, "verify", "--compare").assertSuccess();
    // What an interrupted export leaves behind.
    Files.write(backup.resolve("data/shard-0"), new byte[100], StandardOpenOption.APPEND);
    Files.write(Files.createDirectory(backup.resolve("pending")).resolve("index-0"), new byte[9]);
    assertThat(runBackup(source, "export").assertSuccess()).contains("snapshot=2 ", "entries=2 ");
    assertThat(runBackup(source, "verify", "--snapshot=1").assertSuccess())
        .contains("entries=5025 ");

    LocalCluster target = startCluster(3, 5);
    runBackup(target, "verify").assertFailure(1, "in the backup");
    runBackup(target, "restore").assertSuccess();
    runBackup(target, "verify", "--compare").assertSuccess();
    target.kill();
    target.start();
    BackupClient restored = connect(target);
    assertThat(restored.list("").join()).isEqualTo(client.list("").join());
    for (String log :
        List.of(
            "grown",
            "trimmed",
            "emptied",
            "deleted",
            "recreated",
            "recreated-trimmed",
            "closed",
            "no-entries",
            "large")) {
      assertThat(describeLog(restored, log)).isEqualTo(describeLog(client, log));
    }
    assertThat(restored.getState("recreated").join().createdAfter()).isEqualTo(3);
    assertThat(restored.getState("recreated-trimmed").join().createdAfter()).isEqualTo(1);
    assertThat(restored.append("deleted", encode("x")).join().lastEntryNumber()).isEqualTo(4);

    runBackup(target, "verify", "--compare").assertFailure(1, "log=deleted");
    runBackup(target, "restore").assertFailure(1, "is not empty");
    runBackup(target, "export").assertFailure(1, "holds a backup of clusterId=");
    runBackup(source, "restore").assertFailure(1, "new cluster-id");
    try (GemlogClient pinned =
        target.createClientBuilder().clusterId(source.getClusterId()).build()) {
      assertThatThrownBy(() -> pinned.read("grown", 1, 1).join())
          .hasCauseInstanceOf(RejectedException.class)
          .hasMessageContaining(source.getClusterId());
    }
  }

  @Test
  void restoresRevocationsAndAQuotaThatItsLogsExceed() throws IOException {
    client.append("acme/1", encode("a")).join();
    client.append("acme/2", encode("b")).join();
    List<TenantRule> rules;
    try (AdminClient admin = connectAdmin(source)) {
      admin.getTenants().setQuota("acme/", new QuotaLimits(1L, null, null)).join();
      admin.getTenants().revokeSubject("mallory").join();
      rules = admin.getTenants().listRules().join();
    }
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 3);

    runBackup(target, "restore").assertSuccess();

    try (AdminClient admin = connectAdmin(target)) {
      assertThat(admin.getTenants().listRules().join())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("id")
          .containsExactlyInAnyOrderElementsOf(rules)
          .hasSize(2);
      assertThat(admin.getTenants().getUsage("acme/").join().logCount()).isEqualTo(2);
      runBackup(target, "verify").assertSuccess();
      admin.getTenants().forgetRevocations(Instant.now().plusSeconds(60)).join();
      runBackup(target, "verify").assertFailure(1, "lacks the backup's rule", "mallory");
    }
  }

  /** The revocations follow the quotas here, and may take the bytes that those may not. */
  @Test
  void restoresRulesBeyondTheShareOfQuotas() throws Exception {
    String padding = "x".repeat(Limits.MAX_NAME_BYTES - 8);
    List<TenantRule> rules = new ArrayList<>();
    for (int index = 0; index < (6 << 20) / (Limits.MAX_NAME_BYTES + 32); index++) {
      rules.add(new PrefixQuota("q" + index + padding, 0, new QuotaLimits(1L, null, null)));
    }
    for (int index = 0; index < 8_000; index++) {
      rules.add(new Revocation(index + "x".repeat(100), 1_000));
    }
    try (AdminClient admin = connectAdmin(source)) {
      for (int start = 0; start < rules.size(); start += ImportRules.MAX_RULE_COUNT) {
        admin
            .getTenants()
            .importRules(
                rules.subList(start, Math.min(rules.size(), start + ImportRules.MAX_RULE_COUNT)))
            .join();
      }
    }
    runBackup(source, "export").assertSuccess();

    LocalCluster target = startCluster(1, 1);
    runBackup(target, "restore").assertSuccess();

    runBackup(target, "verify").assertSuccess();
  }

  @Test
  void restoresMoreDeletedNamesThanTheLogIndexHolds() throws IOException {
    for (int round = 0; round < 4; round++) {
      List<String> logs =
          IntStream.range(round * SMALL_LOG_COUNT, (round + 1) * SMALL_LOG_COUNT)
              .mapToObj(index -> "deleted/" + index)
              .toList();
      logs.stream()
          .map(log -> client.append(log, encode("a")))
          .toList()
          .forEach(CompletableFuture::join);
      logs.stream()
          .filter(log -> !log.endsWith("00"))
          .map(client::delete)
          .toList()
          .forEach(CompletableFuture::join);
    }
    runBackup(source, "export").assertSuccess();
    LocalCluster target =
        startCluster(
            1, 1, new LaunchOptions().putSetting(NodeId.Role.SERVER, "log-index-size", "256KiB"));

    runBackup(target, "restore").assertSuccess();

    runBackup(target, "verify").assertSuccess();
  }

  @Test
  void exportKeepsNoLargeEntryThatItHasFetchedAhead() throws Exception {
    int smallCount = 40;
    int largeCount = 8;
    List<String> logs =
        IntStream.range(0, 1_000)
            .mapToObj(index -> LogName.of("log/" + index))
            .filter(name -> name.getRangeIndex(2) == 0)
            .sorted()
            .limit(smallCount + largeCount)
            .map(LogName::toString)
            .toList();
    for (int index = 0; index < logs.size(); index++) {
      client.append(logs.get(index), new byte[index < smallCount ? 1 : 1 << 20]).join();
    }
    BlockingQueue<WeakReference<LogSlice>> largePages = new LinkedBlockingQueue<>();
    CompletableFuture<Void> lastSmallLogRelease = new CompletableFuture<>();
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(client, arguments);
          int index =
              method.getName().equals("peekEntries") ? logs.indexOf((String) arguments[0]) : -1;
          if (index == smallCount - 1) {
            return lastSmallLogRelease.thenCompose(_ -> (CompletableFuture<?>) result);
          }
          return index < smallCount
              ? result
              : ((CompletableFuture<?>) result)
                  .whenComplete((page, _) -> largePages.add(new WeakReference<>((LogSlice) page)));
        };
    var export =
        new FutureTask<>(
            new BackupExport(
                    createProxy(handler),
                    () -> source.connectAdmin(ClusterExtension.TIMEOUT),
                    new BackupDirectory(backup),
                    new Progress())
                ::exportCluster);
    Thread.ofVirtual().start(export);

    try {
      long deadlineNanos = System.nanoTime() + ClusterExtension.TIMEOUT.toNanos();
      while (largePages.size() < largeCount
          || largePages.stream().filter(page -> page.get() != null).count() > 1) {
        assertThat(System.nanoTime())
            .as("the time with large pages in the heap")
            .isLessThan(deadlineNanos);
        System.gc();
        Thread.sleep(100);
      }
    } finally {
      lastSmallLogRelease.complete(null);
    }

    assertThat(export.get().countLogs()).isEqualTo(logs.size());
    runBackup(source, "verify", "--compare").assertSuccess();
  }

  /** Each attempt fails at a later write, until one has none left. */
  @Test
  void restoreContinuesAfterAFailureAtAnyWrite() throws Exception {
    for (String log : List.of("doc", "deleted", "recreated-empty")) {
      client.append(log, encode("predecessor")).join();
      client.delete(log).join();
    }
    client.append("doc", encode("a")).join();
    client.append("doc", new byte[2 << 20]).join();
    client.append("doc", new byte[2 << 20]).join();
    client.putSnapshot("doc", LogCursor.ofEntryNumber(2), encode("a")).join();
    client.putNamedSnapshot("doc", "kept", LogCursor.ofEntryNumber(3), encode("ab")).join();
    for (String log : List.of("doc", "recreated-empty")) {
      client.appendBatchIf(log, WriteCondition.NONE, List.of(), CLOSED).join();
    }
    client.fence("doc").join();
    client.fence("absent").join();
    runBackup(source, "export").assertSuccess();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 3);

    int failureCount = 0;
    while (!tryRestore(target, /* maxWriteCount= */ failureCount + 1)) {
      failureCount++;
      if (failureCount == 5) {
        runBackup(target, "restore", "--snapshot=1").assertFailure(1, "is not empty");
      }
    }

    assertThat(failureCount).isGreaterThan(10);
    runBackup(target, "verify", "--compare").assertSuccess();
    runBackup(target, "restore").assertFailure(1, "is not empty");
    try (AdminClient admin = connectAdmin(target)) {
      assertThat(admin.getTenants().listRules().join()).isEmpty();
    }
  }

  @Test
  void continuedRestoreReportsAForeignWriteAndRespectsAConfirmation() throws Exception {
    IntStream.range(0, 20).forEach(index -> client.append("log/" + index, encode("a")).join());
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);
    assertThat(tryRestore(target, /* maxWriteCount= */ 3)).isFalse();
    BackupClient application = connect(target);
    IntStream.range(0, 20).forEach(index -> application.append("log/" + index, encode("b")).join());

    try (AdminClient admin = connectAdmin(target)) {
      admin.confirmCursorReset().join();
      while (application.awaitsCursorReset()) {
        Thread.sleep(10);
      }
      runBackup(target, "restore").assertFailure(1, "is not empty");
      admin.requireCursorReset().join();
      while (!application.awaitsCursorReset()) {
        Thread.sleep(10);
      }
    }

    runBackup(target, "restore").assertFailure(1, "log=log/");
    runBackup(target, "restore").assertFailure(1, "log=log/");
  }

  @Test
  void restoreContinuesAfterATrimmedLogHasExpired() throws Exception {
    var ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1000"));
    client.appendBatchIf("doc", WriteCondition.NONE, List.of(encode("a")), ttl).join();
    client.trim("doc", 2).join();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);
    assertThat(tryRestore(target, /* maxWriteCount= */ 1)).isFalse();
    // A delete leaves the same state as an expiry.
    connect(target).delete("doc").join();

    runBackup(target, "restore").assertSuccess();
  }

  @Test
  void restoreKeepsTheReservationOfADeletedSource() throws Exception {
    // The list exceeds what the log index holds of a name's properties.
    var links =
        LogProperties.of(
            Map.of(
                ForkProperties.LINKED,
                "true",
                ForkProperties.RESERVED,
                "true",
                ForkProperties.FORKS + "/0",
                "fork\n".repeat(500)));
    List<String> logs = List.of("source", "fenced-source");
    for (String log : logs) {
      client.append(log, encode("a")).join();
      client.deleteKeeping(log, WriteCondition.NONE, links).join();
    }
    client.fence("fenced-source").join();
    runBackup(source, "export").assertSuccess();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);
    assertThat(tryRestore(target, /* maxWriteCount= */ 3)).isFalse();

    runBackup(target, "restore").assertSuccess();

    var restored = connect(target);
    for (String log : logs) {
      assertThat(restored.getState(log).join().properties().matches(links)).isTrue();
      assertThat(restored.getState(log).join()).isEqualTo(client.getState(log).join());
    }
    restored.delete("source").join();
    runBackup(target, "verify", "--compare").assertFailure(1, "log=source has");
  }

  /** A full disk refuses entries, and accepts a fence. */
  @Test
  void restoreDoesNotFenceALogThatLacksEntries() throws Exception {
    for (int count = 0; count < 3; count++) {
      client.append("doc", new byte[2 << 20]).join();
    }
    client.fence("doc").join();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);
    BackupDirectory files = new BackupDirectory(backup);
    BackupClient direct = connect(target);
    BackupClient failing =
        createProxy(
            (_, method, arguments) -> {
              if (method.getName().equals("importEntries") && arguments[1].equals(3L)) {
                return CompletableFuture.failedFuture(new IOException("injected failure"));
              }
              return method.invoke(direct, arguments);
            });
    var restore = new BackupRestore(failing, () -> connectAdmin(target), files, new Progress());
    assertThatThrownBy(() -> restore.restoreSnapshot(files.readLatestSnapshot()))
        .hasMessage("injected failure");

    runBackup(target, "restore").assertSuccess();

    assertThat(direct.getState("doc").join()).isEqualTo(client.getState("doc").join());
  }

  /** Returns false if the restore needs more than {@code maxWriteCount} writes. */
  private boolean tryRestore(LocalCluster target, int maxWriteCount) throws Exception {
    BackupDirectory files = new BackupDirectory(backup);
    AtomicInteger writeCount = new AtomicInteger();
    try (BackupClient direct = connect(target)) {
      BackupClient failing =
          createProxy(
              (_, method, arguments) ->
                  method.getName().matches("import.*|appendBatchIf|delete.*|claimWriterEpoch")
                          && writeCount.incrementAndGet() > maxWriteCount
                      ? CompletableFuture.failedFuture(new IOException("injected failure"))
                      : method.invoke(direct, arguments));
      new BackupRestore(failing, () -> connectAdmin(target), files, new Progress())
          .restoreSnapshot(files.readLatestSnapshot());
      return true;
    } catch (IOException e) {
      assertThat(e).hasMessage("injected failure");
      return false;
    }
  }

  private BackupClient createProxy(InvocationHandler handler) {
    return (BackupClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {BackupClient.class}, handler);
  }

  @Test
  void restoresSnapshotsRetentionAndFences() throws Exception {
    client.append("doc", encode("predecessor")).join();
    client.delete("doc").join();
    client.appendBatch("doc", List.of(encode("a"), encode("b"), encode("c"))).join();
    client.putNamedSnapshot("doc", "kept", LogCursor.ofEntryNumber(2), new byte[1 << 20]).join();
    client.putNamedSnapshot("doc", "discarded", LogCursor.ofEntryNumber(2), encode("a")).join();
    client.putSnapshot("doc", LogCursor.ofEntryNumber(2), encode("a")).join();
    runBackup(source, "export").assertSuccess();
    client.discardSnapshot("doc", SnapshotId.ofName("discarded")).join();
    client.putConfirmedSnapshot("doc", LogCursor.ofEntryNumber(3), encode("ab")).join();
    client.putSnapshot("doc", LogCursor.ofEntryNumber(4), encode("abc")).join();
    client.setRetention("doc", Retention.ofEntries(1)).join();
    client.appendBatchIf("doc", WriteCondition.NONE, List.of(), CLOSED).join();
    long epoch = client.fence("doc").join();
    client.fence("absent").join();
    runBackup(source, "export").assertSuccess();
    runBackup(source, "verify", "--compare").assertSuccess();
    Path dataFile = backup.resolve("data/shard-" + LogName.of("doc").getRangeIndex(2));
    assertThat(Files.size(dataFile)).isBetween(1L << 20, 2L << 20);

    LocalCluster target = startCluster(1, 7);
    runBackup(target, "restore").assertSuccess();

    BackupClient restored = connect(target);
    while (restored.getState("doc").join().firstEntryNumber() < 4) {
      Thread.sleep(50);
    }
    runBackup(target, "verify", "--compare").assertSuccess();
    assertThat(restored.listSnapshots("doc").join())
        .hasSize(3)
        .isEqualTo(client.listSnapshots("doc").join());
    assertThat(restored.getSnapshot("doc").join().orElseThrow().data()).isEqualTo(encode("abc"));
    assertThatThrownBy(() -> restored.append("absent", encode("a")).join())
        .hasCauseInstanceOf(FencedException.class);
    restored.withWriterEpoch(epoch).discardSnapshot("doc", SnapshotId.ofName("kept")).join();
    runBackup(target, "verify", "--compare").assertFailure(1, "the snapshots of log=doc differ");
  }

  @Test
  void exportsWhileLogIsAppendedAndTrimmed() {
    AtomicBoolean stopped = new AtomicBoolean();
    List<byte[]> batch = Collections.nCopies(8, new byte[32 << 10]);
    client.appendBatch("busy", batch).join();
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                long last = client.appendBatch("busy", batch).join().lastEntryNumber();
                if (last % 64 == 0) {
                  client
                      .putConfirmedSnapshot("busy", LogCursor.ofEntryNumber(last), batch.getFirst())
                      .join();
                }
                client.trim("busy", last - 10).join();
              }
            });
    try {
      for (int count = 0; count < 10; count++) {
        runBackup(source, "export").assertSuccess();
        runBackup(source, "verify", "--compare").assertSuccess();
      }
    } finally {
      stopped.set(true);
      writer.join();
    }
  }

  @Test
  void exportFetchesOneLargeEntryPerShardAtATime() throws Exception {
    IntStream.range(0, 24)
        .forEach(index -> client.append("log/" + index, new byte[1 << 20]).join());
    // Each of the two shards has a thread, and the client rejects a third request.
    try (BackupClient limited =
        source
            .createClientBuilder()
            .timeout(ClusterExtension.TIMEOUT)
            .maxPendingRequests(2)
            .buildBackupClient()) {
      for (int export = 0; export < 2; export++) {
        Snapshot snapshot =
            new BackupExport(
                    limited,
                    () -> source.connectAdmin(ClusterExtension.TIMEOUT),
                    new BackupDirectory(backup),
                    new Progress())
                .exportCluster();
        assertThat(snapshot.countLogs()).isEqualTo(24);
      }
    }
  }

  @Test
  void restoreSendsOneLargeEntryAtATime() throws Exception {
    IntStream.range(0, 8).forEach(index -> client.append("log/" + index, new byte[5 << 20]).join());
    runBackup(source, "export").assertSuccess();

    // The client rejects a second entry.
    restoreWithPendingLimit(6 << 20);
  }

  @Test
  void restoreLimitsThePropertiesThatItsThreadsSend() throws Exception {
    LocalCluster sharded = startCluster(1, 8);
    BackupClient writer = connect(sharded);
    for (int part = 0; part < 4; part++) {
      Map<String, String> values = new HashMap<>();
      for (int key = 0; key < 240; key++) {
        values.put(part + "/" + key, "x".repeat(1_000));
      }
      LogProperties updates = LogProperties.of(values);
      for (int log = 0; log < 40; log++) {
        writer.appendBatchIf("log/" + log, WriteCondition.NONE, List.of(), updates).join();
      }
    }
    runBackup(sharded, "export").assertSuccess();

    restoreWithPendingLimit(12 << 20);
  }

  @Test
  void restoresALogThatWasTrimmedAtItsLimitOfProperties() throws IOException {
    client.appendBatch("full", List.of(encode("a"), encode("b"))).join();
    Map<String, String> values = new HashMap<>();
    while (values.size() < 18) {
      values.put("filler" + values.size(), "x".repeat(250_000));
    }
    values.put("last", "x".repeat(100_000));
    int freeBytes = Limits.MAX_LOG_PROPERTIES_BYTES - LogProperties.of(values).estimateBytes();
    values.put("last", "x".repeat(100_000 + freeBytes));
    values.forEach(
        (key, value) ->
            client
                .appendBatchIf(
                    "full", WriteCondition.NONE, List.of(), LogProperties.of(Map.of(key, value)))
                .join());
    client.trim("full", 2).join();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);

    runBackup(target, "restore").assertSuccess();

    runBackup(target, "verify", "--compare").assertSuccess();
  }

  private void restoreWithPendingLimit(int maxPendingBytes) throws Exception {
    LocalCluster target = startCluster(1, 1);
    BackupDirectory files = new BackupDirectory(backup);
    try (BackupClient limited =
        target
            .createClientBuilder()
            .timeout(ClusterExtension.TIMEOUT)
            .maxPendingBytes(maxPendingBytes)
            .buildBackupClient()) {
      new BackupRestore(
              limited, () -> target.connectAdmin(ClusterExtension.TIMEOUT), files, new Progress())
          .restoreSnapshot(files.readLatestSnapshot());
    }
    runBackup(target, "verify", "--compare").assertSuccess();
  }

  @Test
  void reportsDamageToAnyFile() throws IOException {
    IntStream.range(0, 20).forEach(index -> client.append("log/" + index, encode("data")).join());
    runBackup(source, "export").assertSuccess();
    for (String name : List.of("data/shard-1", "snapshot-1/index-0", "snapshot-1/manifest")) {
      Path file = backup.resolve(name);
      byte[] original = Files.readAllBytes(file);
      byte[] flipped = original.clone();
      flipped[flipped.length - 1] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, original.length - 1))) {
        Files.write(file, damaged);
        verifyFiles().assertFailure(1, name, "is damaged");
      }
      Files.write(file, original);
    }
    verifyFiles().assertSuccess();
  }

  @Test
  void exportRefusesARecreatedCluster() throws IOException {
    client.appendBatch("log", Collections.nCopies(3, new byte[100_000])).join();
    runBackup(source, "export").assertSuccess();
    recreateSource();
    verifyAgainstSource().assertFailure(1, "was recreated", "in the backup");
    BackupClient recreated = connect(source);
    // Nothing but its identity shows that this log is not the exported one.
    recreated.appendBatch("log", Collections.nCopies(4, encode("new"))).join();
    recreated.trim("log", 4).join();
    runBackup(source, "export").assertFailure(1, "was recreated", "new directory");
    assertThat(verifyFiles().assertSuccess()).contains("snapshot=1 ");
  }

  @Test
  void exportRefusesAClusterThatHasReusedNumbers() throws IOException {
    // A manifest of release 0.3.0 has no bootstrap id, so only the entries can show the difference.
    client.appendBatch("log", Collections.nCopies(3, new byte[100_000])).join();
    runBackup(source, "export").assertSuccess();
    eraseBootstrapId(backup.resolve("snapshot-1/manifest"));
    recreateSource();
    verifyAgainstSource().assertFailure(1, "in the backup");
    BackupClient recreated = connect(source);
    for (int entryCount : List.of(3, 1)) {
      recreated.appendBatch("log", Collections.nCopies(entryCount, encode("new"))).join();
      runBackup(source, "export").assertFailure(1, "entryNumber=3 of log=log", "new directory");
    }
    assertThat(verifyFiles().assertSuccess()).contains("snapshot=1 ");
  }

  @Test
  @Timeout(300)
  @EnabledOnOs(OS.LINUX)
  void exportRefusesARolledBackClusterThatHasTrimmedTheExportedNumbers() throws Exception {
    client.append("log", encode("a")).join();
    source.stop();
    for (LocalNode node : source.getNodes()) {
      DirectoryFiles.createArchive(node.getDataDirectory(), directory.resolve(node + ".zip"));
    }
    source.start();
    connect(source).append("log", encode("b")).join();
    runBackup(source, "export").assertSuccess();
    source.kill();
    source.start();
    runBackup(source, "export").assertSuccess();
    source.kill();
    for (LocalNode node : source.getNodes()) {
      Directories.deleteTree(node.getDataDirectory());
      DirectoryFiles.extractArchive(directory.resolve(node + ".zip"), node.getDataDirectory());
    }
    source.startNodes(source.getNodes());
    try (AdminClient admin = source.connectAdmin(ClusterExtension.TIMEOUT)) {
      for (int shard = 0; shard < 2; shard++) {
        while (!admin.getView().join().getShard(shard).hasFenceState(Fence.State.UNCONFIRMED)) {
          Thread.sleep(100);
        }
        admin.reopen(shard).join();
      }
    }
    BackupClient rolledBack = connect(source);
    rolledBack.appendBatch("log", List.of(encode("other"), encode("c"))).join();
    rolledBack.trim("log", 3).join();

    runBackup(source, "export").assertFailure(1, "was rolled back", "new directory");
  }

  private void recreateSource() throws IOException {
    source.kill();
    for (LocalNode node : source.getNodes()) {
      Directories.deleteTree(node.getDataDirectory());
    }
    source.startNodes(source.getNodes());
    CommandResult.runCommand(
            "admin",
            "bootstrap",
            "--servers=1",
            "--shards=2",
            "--timeout=60",
            "--directory=" + source.getDirectory())
        .assertSuccess();
  }

  private CommandResult verifyAgainstSource() {
    return CommandResult.runCommand(
        "backup",
        "verify",
        backup.toString(),
        "--timeout=60",
        "--bootstrap=" + source.getServer(1).getAddress());
  }

  private void eraseBootstrapId(Path manifest) throws IOException {
    byte[] frame = Files.readAllBytes(manifest);
    ByteReader reader = new ByteReader(frame);
    reader.skipBytes(FRAME_HEADER_BYTES + Integer.BYTES);
    reader.readVarInt();
    reader.readString();
    ByteBuffer bytes =
        ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN).putLong(reader.getOffset(), 0);
    bytes.putInt(
        Integer.BYTES,
        Checksums.computeCrc32c(frame, FRAME_HEADER_BYTES, frame.length - FRAME_HEADER_BYTES));
    Files.write(manifest, frame);
  }

  /** A delete of release 0.3.0 could remove a snapshot's bytes, and leave the log with its row. */
  @Test
  void exportOmitsASnapshotWhoseBytesAreGone() throws Exception {
    client.append("doc", encode("a")).join();
    client.putNamedSnapshot("doc", "kept", LogCursor.ofEntryNumber(1), encode("a")).join();
    client.putNamedSnapshot("doc", "stale", LogCursor.ofEntryNumber(1), encode("a")).join();
    InvocationHandler hidingHandler =
        (_, method, arguments) ->
            method.getName().equals("readSnapshot")
                    && ((SnapshotId) arguments[1]).name().equals("stale")
                ? client.readSnapshot("doc", SnapshotId.ofName("absent"))
                : method.invoke(client, arguments);
    var hidingClient = createProxy(hidingHandler);
    Progress progress = new Progress();

    new BackupExport(
            hidingClient,
            () -> source.connectAdmin(ClusterExtension.TIMEOUT),
            new BackupDirectory(backup),
            progress)
        .exportCluster();

    assertThat(progress.describeMissingSnapshots()).contains("snapshotCount=1", "stale");
    LocalCluster target = startCluster(1, 1);
    runBackup(target, "restore").assertSuccess();
    runBackup(target, "verify").assertSuccess();
    assertThat(connect(target).listSnapshots("doc").join())
        .extracting(SnapshotInfo::name)
        .containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void earlierCommandCannotListTheNamesToExport(int protocolVersion) throws IOException {
    try (RawConnection connection = RawConnection.open(source.getServer(1).getAddress())) {
      connection.send(new Hello(protocolVersion, source.getClusterId(), Role.CLIENT, 1, 0, 0, ""));
      connection.receive(Hello.class);
      connection.send(
          new ListLogs(1, 0, "", null, 1, /* includeDeleted= */ true, /* sortedAfter= */ null));

      assertThat(connection.receive(Refusal.class).message())
          .contains("upgrade the gemlog command");
    }
  }

  @Test
  void exportAndComparisonLetLogsExpire() throws IOException {
    LogProperties ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "5"));
    client.appendBatchIf("idle", WriteCondition.NONE, List.of(encode("a")), ttl).join();
    long deadlineNanos = System.nanoTime() + ClusterExtension.TIMEOUT.toNanos();
    while (client.getState("idle").join().exists()) {
      assertThat(System.nanoTime()).as("the time without an expiry").isLessThan(deadlineNanos);
      runBackup(source, "export").assertSuccess();
      runBackup(source, "verify", "--compare").assertSuccess();
    }
  }

  @Test
  void restoredLogThatHasExpiredStaysDeletedAndComparesEqual() throws Exception {
    for (String key : List.of("a", "m", "z")) {
      LogProperties large = LogProperties.of(Map.of(key, key.repeat(200_000)));
      client.appendBatchIf("log", WriteCondition.NONE, List.of(encode(key)), large).join();
    }
    Map<String, String> expiry =
        Map.of(
            LifecycleProperties.EXPIRES_AT_MILLIS,
            String.valueOf(System.currentTimeMillis() + 5_000));
    client.appendBatchIf("log", WriteCondition.NONE, List.of(), LogProperties.of(expiry)).join();
    runBackup(source, "export").assertSuccess();
    LocalCluster target = startCluster(1, 1);
    waitForExpiry(client, "log");

    runBackup(target, "restore").assertSuccess();

    waitForExpiry(connect(target), "log");
    runBackup(target, "verify", "--compare").assertSuccess();
  }

  private static void waitForExpiry(GemlogClient reader, String log) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ClusterExtension.TIMEOUT.toNanos();
    while (reader.getState(log, List.of("none")).join().exists()) {
      assertThat(System.nanoTime()).as("the time without an expiry").isLessThan(deadlineNanos);
      Thread.sleep(100);
    }
  }

  private CommandResult verifyFiles() {
    return CommandResult.runCommand("backup", "verify", backup.toString());
  }

  @Test
  void importNeitherOverwritesNorSkipsEntries() {
    List<byte[]> batch = List.of(encode("a"));
    assertThat(client.importEntries("log", 7, 1234, batch).join().lastEntryNumber()).isEqualTo(7);
    for (long number : List.of(1L, 7L, 9L)) {
      assertThatThrownBy(() -> client.importEntries("log", number, 0, batch).join())
          .hasCauseInstanceOf(ConflictException.class);
    }
    assertThatThrownBy(() -> client.importEntries("other", Long.MAX_VALUE, 0, batch).join())
        .hasMessageContaining("exceeds the limit");
    assertThatThrownBy(() -> client.listNames(2, null).join())
        .hasMessageContaining("initialShard=2");
  }

  private LocalCluster startCluster(int serverCount, int shardCount) throws IOException {
    return startCluster(serverCount, shardCount, new LaunchOptions());
  }

  private LocalCluster startCluster(int serverCount, int shardCount, LaunchOptions options)
      throws IOException {
    ClusterLayout layout = ClusterLayout.onFreePorts(serverCount, 1).withShardCount(shardCount);
    TemporaryCluster temporary = TemporaryCluster.start(directory, layout, options);
    resources.add(temporary);
    return temporary.getCluster();
  }

  private static AdminClient connectAdmin(LocalCluster cluster) {
    return AdminClient.connect(cluster.getBootstrapAddresses(), ClusterExtension.TIMEOUT);
  }

  private BackupClient connect(LocalCluster cluster) throws IOException {
    BackupClient connected =
        cluster.createClientBuilder().timeout(ClusterExtension.TIMEOUT).buildBackupClient();
    resources.add(connected);
    return connected;
  }

  private CommandResult runBackup(LocalCluster cluster, String command, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "backup",
                command,
                backup.toString(),
                "--timeout=60",
                "--directory=" + cluster.getDirectory()));
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments.toArray(String[]::new));
  }

  private static String describeLog(GemlogClient reader, String log) {
    LogSlice slice = reader.readWithProperties(log, 1, 100, Integer.MAX_VALUE).join();
    return slice.state()
        + " "
        + slice.entries().stream()
            .map(
                entry ->
                    List.of(
                        entry.number(),
                        entry.timestampMillis(),
                        (long) Arrays.hashCode(entry.data())))
            .toList();
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
