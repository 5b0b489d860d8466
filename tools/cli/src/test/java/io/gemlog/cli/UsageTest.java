package io.gemlog.cli;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.FreePorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of the commands that needs no cluster. */
final class UsageTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--help",
        "append -h",
        "server --help",
        "admin declare-lost --help",
        "help",
        "help admin drain",
        "help append log --"
      })
  void helpGoesToStandardOutput(String arguments) {
    assertThat(runCommand(arguments.split(" ")).assertSuccess()).startsWith("Usage: gemlog");
  }

  @ParameterizedTest
  @CsvSource({
    "apend, apend",
    "cluster, start",
    "append, LOG",
    "append log a b, 'b'",
    "append log -height, -height",
    "append log a --if-last=-1, not an entry number",
    "append log \uFFFD, standard input",
    "read log --from=0, --from=0",
    "read log --last=-1, --last=-1",
    "read log --timeout=0, --timeout",
    "read log --timeout=NaN, --timeout",
    "read log --bootstrap=nonsense, HOST:PORT",
    "read log --bootstrap=http://127.0.0.1:1, HOST:PORT",
    "trim log 0, N=0",
    "admin drain controller-1, not a data server",
    "admin salvage --yes, either SHARD or --all",
    "admin salvage 1 --all --yes, either SHARD or --all",
    "admin bootstrap --servers=0, --servers=0",
    "server --id=0, cluster-id is required",
    "server --scrub-interval=0s, scrub-interval=\"0s\" is invalid: expected a value above 0",
    "server --transfer-rate=0B, transfer-rate=\"0B\" is invalid: expected a value above 0",
    "controller --id=x, id=\"x\" is invalid",
  })
  void invalidUsageExitsWithStatus2(String arguments, String expectedMessage) {
    runCommand(arguments.split(" ")).assertFailure(2, expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stall-timeout=0s",
        "quarantine-time=0s",
        "deduplication-horizon=0s",
        "client-stall-timeout=0s",
        "long-poll-timeout=0s",
        "sse-lifetime=0s",
        "http-transfer-timeout=0s",
        "http-idle-timeout=0s",
        "max-pending-bytes=0B",
        "write-window=0B",
        "transfer-page-size=0B",
        "log-index-size=0B",
        "max-run-size=0B"
      })
  void zeroTimeoutOrWindowIsRefused(String setting) {
    runCommand("server", "--" + setting)
        .assertFailure(2, setting.replace("=", "=\"") + "\" is invalid: expected a value above 0");
  }

  @Test
  void minReplicasAboveThreeIsRefused() {
    runCommand(
            "server",
            "--min-replicas=4",
            "--cluster-id=test",
            "--id=1",
            "--address=127.0.0.1:1",
            "--controllers=127.0.0.1:2",
            "--data-directory=/dev/null/data")
        .assertFailure(2, "min-replicas=4");
  }

  @Test
  void missingSubcommandPrintsTheList() {
    runCommand().assertFailure(2, "demo", "append", "admin");
  }

  @Test
  void invalidLayoutCreatesNothing(@TempDir Path directory) {
    runCommand("cluster", "start", "--servers=0", "--directory=" + directory)
        .assertFailure(2, "servers=0");
    runCommand("cluster", "status", "--directory=" + directory).assertFailure(1, "no cluster");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void unreachableClusterExitsWithStatus1() {
    String address = ClusterLayout.HOST + ":" + FreePorts.findRange(1);
    runCommand("append", "log", "a", "--bootstrap=" + address, "--timeout=1")
        .assertFailure(1, address);
    runCommand("admin", "status", "--bootstrap=" + address, "--timeout=1")
        .assertFailure(1, address);
  }
}
