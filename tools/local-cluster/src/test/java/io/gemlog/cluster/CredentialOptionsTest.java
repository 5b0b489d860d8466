package io.gemlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CredentialOptionsTest {
  @TempDir Path directory;

  @Test
  void credentialsFromPipesServeEveryConnection() throws Exception {
    Path credentials = directory.resolve("credentials");
    LocalCredentials.create(credentials, "cluster");
    Path tokenPipe = createPipe(Files.writeString(directory.resolve("token"), "secret\n"));
    CredentialOptions options =
        CommandLine.populateCommand(
            new CredentialOptions(),
            "--ca-file=" + createPipe(credentials.resolve("ca.pem")),
            "--token-file=" + tokenPipe);

    for (int connection = 0; connection < 2; connection++) {
      ClientCredentials result = options.getCredentials(ClientCredentials.NONE);
      assertThat(result.tokenSupplier().get()).isEqualTo("secret");
      assertThat(result.tls().getContext().isClient()).isTrue();
    }
  }

  /** Returns a named pipe that yields the contents of {@code file} once. */
  private static Path createPipe(Path file) throws Exception {
    String pipe = file + ".pipe";
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    new ProcessBuilder("timeout", "60", "cp", file.toString(), pipe).start();
    return Path.of(pipe);
  }
}
