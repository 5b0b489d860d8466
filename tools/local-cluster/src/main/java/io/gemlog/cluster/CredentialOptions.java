package io.gemlog.cluster;

import io.gemlog.runtime.TextFiles;
import io.gemlog.runtime.security.ClientTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin for a client's credentials. A token is never an argument, which ps shows. */
final class CredentialOptions {
  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "Use TLS, and trust the PEM certificates in FILE. Default: GEMLOG_CA_FILE.")
  private @Nullable Path caFile = findPathVariable("GEMLOG_CA_FILE");

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Access token, reread for each connection. Default: GEMLOG_TOKEN_FILE, then the token in"
              + " GEMLOG_TOKEN.")
  private @Nullable Path tokenFile = findPathVariable("GEMLOG_TOKEN_FILE");

  // A command may connect several clients, and a pipe yields its contents only once.
  private @Nullable ClientTls fileTls;
  private @Nullable String firstToken;

  /** Returns {@code defaults} with whatever the options and the environment replace. */
  ClientCredentials getCredentials(ClientCredentials defaults) throws IOException {
    if (caFile != null && fileTls == null) {
      fileTls = ClientTls.readFrom(caFile);
    }
    ClientTls tls = fileTls == null ? defaults.tls() : fileTls;
    Supplier<String> tokenSupplier = findTokenSupplier();
    if (tokenSupplier != null && tls == null) {
      throw new IOException("a token is sent only through TLS: set --ca-file or GEMLOG_CA_FILE");
    }
    return new ClientCredentials(
        tls, tokenSupplier == null ? defaults.tokenSupplier() : tokenSupplier);
  }

  private @Nullable Supplier<String> findTokenSupplier() {
    Path file = tokenFile;
    if (file != null) {
      if (firstToken == null) {
        firstToken = readToken(file); // Reports a wrong path before anything connects.
      }
      String token = firstToken;
      return Files.isRegularFile(file) ? () -> readToken(file) : () -> token;
    }
    String token = System.getenv().getOrDefault("GEMLOG_TOKEN", "").strip();
    return token.isEmpty() ? null : () -> token;
  }

  private static String readToken(Path file) {
    try {
      // A terminal or a mail program may have wrapped the token.
      return TextFiles.readStrippedText(file).replace("\n", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Path findPathVariable(String name) {
    String value = System.getenv().getOrDefault(name, "");
    return value.isEmpty() ? null : Path.of(value);
  }
}
