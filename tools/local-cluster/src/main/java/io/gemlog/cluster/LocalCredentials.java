package io.gemlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.runtime.PrivateFiles;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.SecuritySettings;
import io.gemlog.runtime.security.TokenKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The directory with a local cluster's CA, its nodes' shared certificate and its token keys. */
public record LocalCredentials(Path directory) {
  private static final Duration OWNER_TOKEN_LIFETIME = Duration.ofDays(1);

  /** Creates the directory and its files. It needs the {@code openssl} program. */
  public static LocalCredentials create(Path directory, String clusterId) throws IOException {
    PrivateFiles.createDirectories(directory);
    LocalCredentials credentials = new LocalCredentials(directory);
    credentials.createCertificate("ca", "/CN=" + clusterId + " CA", "");
    credentials.createNodeCertificate("node", clusterId);
    TokenKeys.generate().writeTo(credentials.getTokenKeyFile());
    return credentials;
  }

  /** Creates NAME.pem and NAME.key for the loopback address. */
  public void createNodeCertificate(String name, String clusterId) throws IOException {
    createNodeCertificate(name, clusterId, "IP:" + ClusterLayout.HOST);
  }

  /** Creates NAME.pem and NAME.key for {@code alternativeNames}, such as {@code DNS:a,DNS:b}. */
  public void createNodeCertificate(String name, String clusterId, String alternativeNames)
      throws IOException {
    createCertificate(
        name,
        "/OU=" + clusterId + "/CN=" + name,
        "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName="
            + alternativeNames);
  }

  private void createCertificate(String name, String subject, String options) throws IOException {
    String fixedArguments =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 3650 ";
    List<String> command = new ArrayList<>(List.of((fixedArguments + options).split(" ")));
    command.addAll(List.of("-subj", subject, "-keyout", name + ".key", "-out", name + ".pem"));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("openssl 3 cannot create certificate=%s: %s".formatted(name, output));
    }
  }

  public Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  public Path getTokenKeyFile() {
    return directory.resolve("token.keys");
  }

  /** Returns the settings of a node that uses these credentials. */
  public Map<String, String> getNodeSettings() {
    return Map.of(
        SecuritySettings.TLS_CERTIFICATE_FILE.name(), directory.resolve("node.pem").toString(),
        SecuritySettings.TLS_KEY_FILE.name(), directory.resolve("node.key").toString(),
        SecuritySettings.TLS_CA_FILE.name(), getCaFile().toString(),
        SecuritySettings.TOKEN_KEY_FILE.name(), getTokenKeyFile().toString());
  }

  /** Returns the text of {@code token}, signed with the newest key. */
  public String issueToken(AccessToken token) {
    try {
      return TokenKeys.readFrom(getTokenKeyFile()).signToken(token);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns credentials that permit everything, as whoever can read the keys could issue. */
  public ClientCredentials createOwnerCredentials() throws IOException {
    return new ClientCredentials(ClientTls.readFrom(getCaFile()), this::issueOwnerToken);
  }

  private String issueOwnerToken() {
    Instant expiry = Instant.now().plus(OWNER_TOKEN_LIFETIME);
    return issueToken(
        new AccessToken(
            "owner", List.of(Operation.values()), List.of(""), List.of(), Instant.now(), expiry));
  }
}
