package io.gemlog.cli.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that write and read logs, against a real cluster. */
@Timeout(120)
final class LogCommandsTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  @Test
  void forkCopiesEntriesToAnUnusedName() {
    appendInput("trunk", "a\nb\nc\n").assertSuccess();

    assertThat(runCommand("fork", "trunk", "branch", "--at=2").lines()).containsExactly("2");
    assertThat(runCommand("read", "branch").lines()).containsExactly("a", "b");
    CLUSTER.runCommand("fork", "trunk", "branch").assertFailure(3, "log=branch exists");
  }

  @Test
  void snapshotsAreStoredListedAndDiscarded() throws Exception {
    appendInput("state", "a\nb\nc\n").assertSuccess();
    byte[] data = {0, '\n', -1};
    CLUSTER.runCommand(data, "snapshot", "put", "state", "--at=1", "--name=draft").assertSuccess();
    CLUSTER.runCommand(data, "snapshot", "put", "state", "--at=2", "--confirm").assertSuccess();
    CLUSTER.runCommand("snapshot", "put", "state", "--at=1").assertFailure(3, "entryNumber=2");
    CLUSTER.runCommand("snapshot", "put", "state").assertFailure(2, "--at");
    CLUSTER.runCommand("retain", "state").assertFailure(2, "--entries");

    CommandResult latest = CLUSTER.runCommand("snapshot", "get", "state");
    assertThat(latest.output()).isEqualTo(data);
    assertThat(latest.error()).contains("entryNumber=2");
    assertThat(runCommand("snapshot", "list", "state")).contains("draft", "yes").hasLineCount(3);
    runCommand("snapshot", "discard", "state", "--name=draft");
    CLUSTER.runCommand("snapshot", "get", "state", "--name=draft").assertFailure(1, "has no");
    assertThat(
            CLUSTER
                .runCommand("snapshot", "list", "state", "--json")
                .parseJson()
                .get("confirmed")
                .asBoolean())
        .isTrue();
    runCommand("retain", "state", "--entries=1");
    // A read that the trim overtakes fails.
    while (!CLUSTER.runCommand("read", "state", "--from=1").error().contains("trimmed")) {
      Thread.sleep(50);
    }
    assertThat(runCommand("read", "state", "--from=3")).isEqualTo("c\n");
  }

  @Test
  void fencedLogNeedsItsEpoch() {
    String option = "--writer-epoch=" + runCommand("fence", "fenced").strip();

    CLUSTER.runCommand("append", "fenced", "a").assertFailure(3, "writerEpoch=1");
    assertThat(runCommand("append", "fenced", "a", option)).isEqualTo("1\n");
    runCommand("snapshot", "put", "fenced", "--at=1", option);
    runCommand("snapshot", "discard", "fenced", option);
    runCommand("retain", "fenced", "--all", option);
    runCommand("trim", "fenced", "2", option);
    CLUSTER.runCommand("delete", "fenced").assertFailure(3, "writerEpoch=1");
    runCommand("delete", "fenced", option);
  }

  @Test
  void readSelectsRanges() {
    assertThat(appendInput("ranges", "a\nb\nc\nd\n").assertSuccess()).isEqualTo("4\n");

    assertThat(runCommand("read", "ranges")).isEqualTo("a\nb\nc\nd\n");
    assertThat(runCommand("read", "ranges", "--from=3")).isEqualTo("c\nd\n");
    assertThat(runCommand("read", "ranges", "--from=5")).isEmpty();
    assertThat(runCommand("read", "ranges", "--last=1")).isEqualTo("d\n");
    assertThat(runCommand("read", "ranges", "--last=0")).isEmpty();
    assertThat(runCommand("read", "ranges", "--last=9", "--from=2")).isEqualTo("b\nc\nd\n");
    assertThat(runCommand("read", "never-written")).isEmpty();
  }

  @Test
  void readOfAnEmptyRangeRestartsTheTtl() throws InterruptedException {
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      var ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "5"));
      client.appendBatchIf("polled", WriteCondition.NONE, List.of(new byte[] {'a'}), ttl).join();
    }

    for (int index = 0; index < 14; index++) {
      assertThat(runCommand("read", "polled", "--from=2")).isEmpty();
      Thread.sleep(500);
    }

    assertThat(runCommand("read", "polled")).isEqualTo("a\n");
    runCommand("delete", "polled");
  }

  @Test
  void slowImportPrintsItsProgress() {
    @SuppressWarnings("InputStreamSlowMultibyteRead")
    InputStream pause =
        new InputStream() {
          @Override
          public int read() {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
            return -1;
          }
        };
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream(new byte[] {'a', '\n'}), pause);

    CommandResult result =
        CommandResult.runCommand(
            input,
            "append",
            "slow",
            "--progress",
            "--directory=" + CLUSTER.getCluster().getDirectory());

    assertThat(result.assertSuccess()).isEqualTo("1\n");
    assertThat(result.error()).containsPattern("appended [01] lines");
  }

  @Test
  void dataArgumentIsStoredLiterally() throws IOException {
    assertThat(runCommand("append", "literal/é", "@pom.xml \"é\"\n")).isEqualTo("1\n");

    JsonNode entry = CLUSTER.runCommand("read", "literal/é", "--json").parseJson();
    assertThat(entry.get("number").asLong()).isEqualTo(1);
    assertThat(entry.get("timestampMillis").asLong()).isPositive();
    assertThat(entry.get("data").asText()).isEqualTo("@pom.xml \"é\"\n");
  }

  @Test
  void binaryLinesKeepTheirBytes() throws IOException {
    byte[] input = "\n\0\r.\nÿþ\n".getBytes(ISO_8859_1);
    assertThat(CLUSTER.runCommand(input, "append", "binary").assertSuccess()).isEqualTo("3\n");

    assertThat(CLUSTER.runCommand("read", "binary").output()).isEqualTo(input);
    JsonNode entry = CLUSTER.runCommand("read", "binary", "--last=1", "--json").parseJson();
    assertThat(entry.get("dataBase64").binaryValue()).containsExactly(0xff, 0xfe);
  }

  @Test
  void largeInputKeepsItsOrderAcrossBatchesAndPages() {
    String input = createLines(120_000) + ("x".repeat(Limits.MAX_ENTRY_BYTES) + "\n").repeat(2);

    CommandResult result =
        CLUSTER.runCommand(input.getBytes(UTF_8), "append", "large", "--if-last=0");

    assertThat(result.assertSuccess()).isEqualTo("120002\n");
    assertThat(runCommand("read", "large").equals(input)).as("output equals input").isTrue();
  }

  @Test
  void falseConditionExitsWithStatus3() {
    assertThat(runCommand("append", "conditional", "a", "--if-last=0")).isEqualTo("1\n");

    CLUSTER.runCommand("append", "conditional", "b", "--if-last=0").assertFailure(3, "Number=1");
    CLUSTER.runCommand("append", "conditional", "--if-last=2").assertFailure(3, "Number=1");
    CLUSTER.runCommand("trim", "conditional", "2", "--if-last=7").assertFailure(3, "Number=1");
    CLUSTER.runCommand("delete", "conditional", "--if-last=7").assertFailure(3, "Number=1");
    assertThat(runCommand("read", "conditional")).isEqualTo("a\n");
  }

  @Test
  void emptyInputCreatesNoLog() {
    assertThat(runCommand("append", "empty")).isEqualTo("0\n");
    assertThat(runCommand("list", "empty")).isEmpty();
  }

  @Test
  void oversizedLineEndsTheAppendAfterThePrecedingLines() {
    String input = "a\nb\n" + "x".repeat(Limits.MAX_ENTRY_BYTES + 1) + "\nc\n";

    appendInput("oversized", input).assertFailure(1, "line 3", "10485761", "10485760", "1 to 2");

    assertThat(runCommand("read", "oversized")).isEqualTo("a\nb\n");
  }

  @Test
  void trimDeleteAndListKeepEntryNumbers() {
    appendInput("life/b", "1\n2\n3\n").assertSuccess();
    appendInput("life/a", "1\n").assertSuccess();
    assertThat(runCommand("list", "life/")).isEqualTo("life/a\nlife/b\n");

    runCommand("trim", "life/b", "3");
    CommandResult trimmed = CLUSTER.runCommand("read", "life/b", "--from=1");
    assertThat(trimmed.assertSuccess()).isEqualTo("3\n");
    assertThat(trimmed.error()).contains("entries 1 to 2", "trimmed");

    runCommand("delete", "life/b");
    assertThat(runCommand("list", "life/")).isEqualTo("life/a\n");
    assertThat(runCommand("append", "life/b", "4")).isEqualTo("4\n");
    assertThat(runCommand("read", "life/b")).isEqualTo("4\n");
  }

  @Test
  void followerSeesEachLineWhileTheInputIsStillOpen() throws Exception {
    appendInput("live", "old\n").assertSuccess();
    Process follower = startProcess("read", "live", "--follow");
    Process writer = startProcess("append", "live");
    try (BufferedReader output = follower.inputReader(UTF_8)) {
      assertThat(output.readLine()).isEqualTo("old");
      try (Writer input = writer.outputWriter(UTF_8)) {
        input.append("first\n").flush();
        assertThat(output.readLine()).isEqualTo("first");
        input.append(createLines(500));
      }
      assertThat(output.lines().limit(500)).isEqualTo(createLines(500).lines().toList());
      assertThat(writer.waitFor()).isZero();
    } finally {
      follower.destroyForcibly();
      writer.destroyForcibly();
    }
  }

  @Test
  void followerOutlastsAnOutageBeforeItHasCaughtUp() throws Exception {
    // The follower prints the first page and fetches the second before its output blocks.
    String lines = createLines(120_000);
    appendInput("backlog", lines).assertSuccess();
    List<LocalNode> servers = CLUSTER.getCluster().getNodes(Role.SERVER);
    Process follower = startProcess("read", "backlog", "--follow", "--timeout=10");
    try {
      BufferedReader output = follower.inputReader(UTF_8);
      List<String> printed = new ArrayList<>(List.of(output.readLine()));
      LocalNode.stopAll(servers);
      var remainder = CompletableFuture.supplyAsync(() -> output.lines().limit(119_999).toList());
      assertThat(follower.waitFor(12, TimeUnit.SECONDS)).isFalse();
      CLUSTER.getCluster().start();

      printed.addAll(remainder.join());
      assertThat(printed).isEqualTo(lines.lines().toList());
    } finally {
      follower.destroyForcibly();
    }
  }

  @Test
  void closedStandardInputOrOutputIsAFailure(@TempDir Path directory) throws Exception {
    Path launcher = CommandResult.installLauncher(directory);
    appendInput("descriptors", "a\n").assertSuccess();

    runRedirected(launcher, "<&-", "append", "descriptors").assertFailure(1, "Bad file descriptor");
    runRedirected(launcher, ">&-", "read", "descriptors").assertFailure(1, "Bad file descriptor");
    assertThat(runCommand("read", "descriptors")).isEqualTo("a\n");
  }

  private static CommandResult runRedirected(Path launcher, String redirection, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", "exec bash \"$@\" " + redirection, "bash", launcher.toString()));
    command.addAll(List.of(CLUSTER.addDirectoryOption(arguments)));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return CommandResult.runProcess(builder);
  }

  @Test
  void readEndsQuietlyWhenItsOutputCloses() throws Exception {
    appendInput("closed-pipe", createLines(50_000)).assertSuccess();
    Process reader = startProcess("read", "closed-pipe");

    reader.getInputStream().close();

    assertThat(reader.getErrorStream().readAllBytes()).isEmpty();
    assertThat(reader.waitFor()).isZero();
  }

  @Test
  void terminatedAppendReportsItsLines() throws Exception {
    Process writer = startProcess("append", "terminated");
    Process follower = startProcess("read", "terminated", "--follow");
    try (Writer input = writer.outputWriter(UTF_8)) {
      input.append("first\nsecond\n").flush();
      assertThat(follower.inputReader(UTF_8).lines().limit(2)).containsExactly("first", "second");

      // Unlike Process.destroy, this leaves the pipes open.
      writer.toHandle().destroy();

      assertThat(writer.waitFor()).isEqualTo(143);
      assertThat(new String(writer.getErrorStream().readAllBytes(), UTF_8))
          .contains("appended input lines 1 to 2; lastEntryNumber=2");
    } finally {
      follower.destroyForcibly();
      writer.destroyForcibly();
    }
  }

  @Test
  void unansweredBatchExitsWithStatus4() throws Exception {
    Process writer = startProcess("append", "unknown", "--timeout=5");
    Process follower = startProcess("read", "unknown", "--follow");
    try (Writer input = writer.outputWriter(UTF_8)) {
      input.append("first\n").flush();
      assertThat(follower.inputReader(UTF_8).readLine()).isEqualTo("first");
      for (LocalNode server : CLUSTER.getCluster().getNodes(Role.SERVER)) {
        server.pause();
      }
      input.append("second\n").flush();

      assertThat(writer.waitFor()).isEqualTo(4);
      assertThat(new String(writer.getErrorStream().readAllBytes(), UTF_8))
          .contains("all appended or all absent");
    } finally {
      follower.destroyForcibly();
      writer.destroyForcibly();
    }
  }

  @Test
  void bootstrapVariableLocatesTheCluster() throws Exception {
    ProcessBuilder builder = CommandResult.createProcess("append", "variable", "a");
    builder
        .environment()
        .put("GEMLOG_BOOTSTRAP", CLUSTER.getCluster().getServer(2).getAddress() + "");

    assertThat(CommandResult.runProcess(builder).assertSuccess()).isEqualTo("1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read absent", "admin status"})
  void bootstrapNameNeedsOnlyOneAddressThatAnswers(String command, @TempDir Path directory)
      throws Exception {
    Address server = CLUSTER.getCluster().getServer(1).getAddress();
    Path hosts =
        Files.writeString(
            directory.resolve("hosts"),
            "127.0.0.2 servers.test\n127.0.0.3 servers.test\n" + server.host() + " servers.test\n");
    ProcessBuilder builder =
        CommandResult.createProcess(
            (command + " --timeout=60 --bootstrap=servers.test:" + server.port()).split(" "));
    builder.command().add(1, "-Djdk.net.hosts.file=" + hosts);

    CommandResult.runProcess(builder).assertSuccess();
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).assertSuccess();
  }

  private static CommandResult appendInput(String log, String input) {
    return CLUSTER.runCommand(input.getBytes(UTF_8), "append", log);
  }

  private static Process startProcess(String... arguments) throws IOException {
    return CommandResult.createProcess(CLUSTER.addDirectoryOption(arguments)).start();
  }

  private static String createLines(int count) {
    return IntStream.range(0, count).mapToObj("line %d\n"::formatted).collect(Collectors.joining());
  }
}
