package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.CommandResult;
import io.gemlog.cluster.LocalCredentials;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that set up credentials, and a node's checks of them. */
final class SecuritySetupTest {
  @TempDir Path directory;

  @Test
  void documentedCommandsCreateValidCredentials() throws Exception {
    String script =
        Files.readString(Path.of("../../docs/security.md"))
            .split("```sh\n", 2)[1]
            .split("```", 2)[0];
    String prelude = "launcher=(\"$@\"); gemlog() { \"${launcher[@]}\" \"$@\"; }\n";
    List<String> command = new ArrayList<>(List.of("bash", "-ec", prelude + script, "bash"));
    command.addAll(CommandResult.createProcess().command());
    CommandResult.runProcess(new ProcessBuilder(command).directory(directory.toFile()))
        .assertSuccess();
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.CLUSTER_ID, "production")
            .with(NodeSettings.ADDRESS, "server-1.example.com:7400")
            .with(SecuritySettings.TLS_CERTIFICATE_FILE, directory.resolve("server-1.pem"))
            .with(SecuritySettings.TLS_KEY_FILE, directory.resolve("server-1.key"))
            .with(SecuritySettings.TLS_CA_FILE, directory.resolve("ca.pem"))
            .with(SecuritySettings.TOKEN_KEY_FILE, directory.resolve("token.keys"));

    try (NodeCredentials credentials = NodeCredentials.load(settings)) {
      String token = Files.readString(directory.resolve("editor.token")).strip();
      assertThat(credentials.getTokenKeys().verifyToken(token, System.currentTimeMillis()))
          .asString()
          .contains("subject=editor-7 operations=[read, append] prefixes=[doc/7/]");
    }
    assertThat(Files.getPosixFilePermissions(directory.resolve("editor.token")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> NodeCredentials.load(settings.with(NodeSettings.CLUSTER_ID, "test")))
        .hasMessageContaining("lacks OU=test");
    assertThatThrownBy(() -> NodeCredentials.load(settings.with(NodeSettings.ADDRESS, "other:1")))
        .hasMessageContaining("fail a handshake for host=other");
    Settings wrongKey = settings.with(SecuritySettings.TLS_KEY_FILE, directory.resolve("ca.key"));
    assertThatThrownBy(() -> NodeCredentials.load(wrongKey)).hasMessageContaining("ca.key");
  }

  @ParameterizedTest
  @ValueSource(strings = {" \n", "\t\r\n", "\r", "\n    ", "\n\n", "\u00A0\n", "\n\uFEFF"})
  void pastedCredentialsLoad(String lineSeparator) throws IOException {
    Map<String, String> files = LocalCredentials.create(directory, "test").getNodeSettings();
    for (String name : files.values()) {
      Path file = Path.of(name);
      Files.writeString(file, ("\n" + Files.readString(file)).replace("\n", lineSeparator));
    }
    Settings settings =
        new Settings(files)
            .with(NodeSettings.CLUSTER_ID, "test")
            .with(NodeSettings.ADDRESS, "127.0.0.1:1");

    try (NodeCredentials credentials = NodeCredentials.load(settings)) {
      assertThat(Duration.between(Instant.now(), credentials.getCertificateExpiry()).toDays())
          .isEqualTo(3649);
    }
  }

  @Test
  void oneFileMayHoldTheCertificateAndItsKey() throws IOException {
    Settings settings =
        new Settings(LocalCredentials.create(directory, "test").getNodeSettings())
            .with(NodeSettings.CLUSTER_ID, "test")
            .with(NodeSettings.ADDRESS, "127.0.0.1:1");
    String certificate =
        Files.readString(Path.of(settings.get(SecuritySettings.TLS_CERTIFICATE_FILE)));
    String key = Files.readString(Path.of(settings.get(SecuritySettings.TLS_KEY_FILE)));

    for (String contents : List.of(certificate + key, key + certificate)) {
      Path file = Files.writeString(directory.resolve("combined.pem"), contents);
      try (NodeCredentials credentials =
          NodeCredentials.load(
              settings
                  .with(SecuritySettings.TLS_CERTIFICATE_FILE, file)
                  .with(SecuritySettings.TLS_KEY_FILE, file))) {
        assertThat(credentials.getCertificateExpiry()).isAfter(Instant.now());
      }
    }
  }

  @Test
  void nodeWithoutCredentialsStaysOnLoopback() throws IOException {
    runController("--bind-host=0.0.0.0").assertFailure(1, "beyond loopback", "--insecure");
    runController("--insecure=false", "--bind-host=::").assertFailure(1, "beyond loopback");
    runController("--insecure", "--tls-ca-file=ca.pem").assertFailure(1, "token-key-file");
    assertThat(directory).isEmptyDirectory();

    SecuritySettings.checkBindHost(Settings.DEFAULTS.with(SecuritySettings.INSECURE, true), "::");
  }

  @Test
  void tokenCommandRefusesBadArguments() {
    String keyFile = "--token-key-file=" + directory.resolve("token.keys");
    String keyId = CommandResult.runCommand("token", "add-key", keyFile).assertSuccess();
    assertThat(CommandResult.runCommand("token", "list-keys", keyFile).assertSuccess())
        .isEqualTo(keyId);

    CommandResult.runCommand("token", "list-keys").assertFailure(2, "--token-key-file");
    CommandResult.runCommand("token", "remove-key", keyId.strip(), keyFile)
        .assertFailure(2, "at least one key");
    CommandResult.runCommand("token", "issue", keyFile, "--subject=a", "--operations=read")
        .assertFailure(2, "--prefix is required");
    CommandResult.runCommand("token", "issue", keyFile, "--subject=a", "--operations=write")
        .assertFailure(2, "operation=write");
  }

  private CommandResult runController(String... options) {
    List<String> arguments = new ArrayList<>(List.of("controller", "--id=1", "--cluster-id=test"));
    arguments.addAll(List.of("--address=127.0.0.1:0", "--controllers=127.0.0.1:0"));
    arguments.add("--data-directory=" + directory);
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments.toArray(String[]::new));
  }
}
