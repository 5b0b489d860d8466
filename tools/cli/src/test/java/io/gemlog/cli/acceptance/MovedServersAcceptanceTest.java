package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.CommandResult;
import io.gemlog.cluster.FreePorts;
import io.gemlog.cluster.LocalCredentials;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Operation;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A running subscriber follows servers that restart with other IP addresses or certificates. Each
 * process resolves names through a hosts file that holds only loopback addresses.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MovedServersAcceptanceTest {
  private final int port = FreePorts.findRange(1);
  private final List<Process> processes = new ArrayList<>();
  private final List<Process> servers = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void subscriptionContinues() throws Exception {
    LocalCredentials first = createAuthority("first");
    LocalCredentials second = createAuthority("second");
    Files.copy(first.getCaFile(), directory.resolve("ca.pem"));
    Files.writeString(
        directory.resolve("token"),
        first.issueToken(
            new AccessToken(
                "test", List.of(Operation.values()), List.of(""), Instant.now().plusSeconds(600))));
    writeHosts(2, 3);
    startNode("controller", 1, 1, "first/shared");
    restartServers("first/server-%d", 2, 3);
    runClient("admin bootstrap --servers=2 --shards=1");
    runClient("append log start");
    BufferedReader entries = startProcess(createClient("read log --follow")).inputReader();
    assertThat(entries.readLine()).isEqualTo("start");

    // With a shared certificate, only the server's id reveals a stale address.
    restartServers("first/shared", 3, 2);
    assertDeliveryAfterHostsChange(entries, 3, 2);

    restartServers("first/server-%d", 2, 3);
    assertDeliveryAfterHostsChange(entries, 2, 3);

    Files.write(
        directory.resolve("ca.pem"),
        Files.readAllBytes(second.getCaFile()),
        StandardOpenOption.APPEND);
    restartServers("second/server-%d", 4, 5);
    assertDeliveryAfterHostsChange(entries, 4, 5);
  }

  private void assertDeliveryAfterHostsChange(
      BufferedReader entries, int firstOctet, int secondOctet) throws Exception {
    Thread.sleep(1_500); // The subscriber tries the stale addresses first.
    writeHosts(firstOctet, secondOctet);
    String entry = "entry-" + firstOctet;
    runClient("append log " + entry);
    assertThat(entries.readLine()).isEqualTo(entry);
  }

  private LocalCredentials createAuthority(String name) throws IOException {
    LocalCredentials authority = LocalCredentials.create(directory.resolve(name), "test");
    authority.createNodeCertificate("server-1", "test", "DNS:server-1");
    authority.createNodeCertificate("server-2", "test", "DNS:server-2");
    authority.createNodeCertificate("shared", "test", "DNS:controller-1,DNS:server-1,DNS:server-2");
    return authority;
  }

  private void writeHosts(int firstOctet, int secondOctet) throws IOException {
    Files.writeString(
        directory.resolve("hosts"),
        "127.0.0.1 controller-1\n127.0.0.%d server-1\n127.0.0.%d server-2\n"
            .formatted(firstOctet, secondOctet));
  }

  private void restartServers(String certificateFormat, int... lastOctets) throws Exception {
    servers.forEach(Process::destroy);
    servers.forEach(server -> server.onExit().join());
    servers.clear();
    for (int id = 1; id <= lastOctets.length; id++) {
      servers.add(startNode("server", id, lastOctets[id - 1], certificateFormat.formatted(id)));
    }
  }

  private Process startNode(String role, int id, int lastOctet, String certificate)
      throws Exception {
    Path pidFile = directory.resolve("pid");
    Files.deleteIfExists(pidFile);
    String arguments =
        """
        %1$s --id=%2$d --cluster-id=test --address=%1$s-%2$d:%3$d --bind-host=127.0.0.%4$d
        --controllers=controller-1:%3$d --data-directory=%1$s-%2$d --pid-file=pid
        --tls-certificate-file=%5$s.pem --tls-key-file=%5$s.key --tls-ca-file=ca.pem
        --token-key-file=first/token.keys
        """
            .formatted(role, id, port, lastOctet, certificate);
    Process node = startProcess(createProcess(arguments));
    while (!Files.exists(pidFile)) {
      assertThat(node.isAlive()).as("%s", Files.readString(directory.resolve("errors"))).isTrue();
      Thread.sleep(20);
    }
    return node;
  }

  private Process startProcess(ProcessBuilder builder) throws IOException {
    processes.add(
        builder.redirectError(Redirect.appendTo(directory.resolve("errors").toFile())).start());
    return processes.getLast();
  }

  private void runClient(String arguments) throws Exception {
    CommandResult.runProcess(createClient(arguments)).assertSuccess();
  }

  private ProcessBuilder createClient(String arguments) {
    return createProcess(
        arguments
            + " --ca-file=ca.pem --token-file=token --timeout=60 --bootstrap=server-1:"
            + port);
  }

  private ProcessBuilder createProcess(String arguments) {
    ProcessBuilder builder = CommandResult.createProcess(arguments.split("\\s+"));
    builder.command().addAll(1, List.of("-Djdk.net.hosts.file=hosts", "-XX:TieredStopAtLevel=1"));
    builder.environment().put("GEMLOG_HTTP_PORT", "off");
    return builder.directory(directory.toFile());
  }
}
