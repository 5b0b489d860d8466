package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.SecuritySettings;
import io.gemlog.runtime.security.TokenKeys;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The connections between two nodes whose certificates have different CAs. */
@Timeout(120)
final class NodeTrustTest {
  private static final String CLUSTER_ID = "production";

  private final Instant expiry = Instant.now().plus(Duration.ofDays(30));
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final RecordingHandler inbound = new RecordingHandler();
  @TempDir Path directory;
  private Address address;
  private TestNode acceptor;
  private TestNode connector;

  private record TestNode(
      RuntimeFixture fixture, NodeCredentials credentials, Path caFile, X509Bundle authority) {
    void removeOtherAuthority() throws Exception {
      Files.writeString(caFile, authority.getCertificatePEM());
    }
  }

  @BeforeEach
  void startNodes() throws Exception {
    address = RuntimeFixture.findFreeAddress();
    X509Bundle first = createAuthority("CN=first");
    X509Bundle second = createAuthority("CN=second");
    String authorities = first.getCertificatePEM() + second.getCertificatePEM();
    acceptor = startNode("acceptor", first, authorities);
    connector = startNode("connector", second, authorities);
    acceptor.fixture.runOnLoop(() -> acceptor.fixture.runtime.listen(address, _ -> inbound));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void removedAuthorityEndsInboundConnection() throws Exception {
    openAdmittedConnection(Role.SERVER);

    acceptor.removeOtherAuthority();

    assertThat(takeNext(inbound.closeEvents).reason()).contains("does not verify", "CN=connector");
  }

  @Test
  void removedAuthorityEndsOutboundConnection() throws Exception {
    RecordingHandler outbound = openAdmittedConnection(Role.SERVER);

    connector.removeOtherAuthority();

    assertThat(takeNext(outbound.closeEvents).reason()).contains("does not verify", "CN=acceptor");
  }

  @Test
  void expiredCertificateEndsConnectionAndOpensNoOther() throws Exception {
    openAdmittedConnection(Role.CLIENT);

    // The handshake, like a resumed one, does not see that the certificate has expired.
    acceptor.credentials.setClockMillis(expiry.plusSeconds(60).toEpochMilli());

    assertThat(takeNext(inbound.closeEvents).reason()).contains("expired at");
    takeNext(openConnection(Role.CLIENT).closeEvents);
    assertThat(inbound.messages).isEmpty();
  }

  @Test
  void expiredReplacementCertificateEndsEarlierConnection() throws Exception {
    openAdmittedConnection(Role.SERVER);
    Instant earlierExpiry = expiry.minus(Duration.ofDays(10));

    writeCertificate("acceptor", acceptor.authority, earlierExpiry);
    acceptor.credentials.setClockMillis(earlierExpiry.plusSeconds(60).toEpochMilli());

    assertThat(takeNext(inbound.closeEvents).reason()).contains("of this node expired");
  }

  @Test
  void expiredCertificateOutsideTheValidationPathEndsNothing() throws Exception {
    RecordingHandler outbound = openAdmittedConnection(Role.SERVER);
    X509Bundle crossSigned =
        createBuilder("CN=second")
            .setIsCertificateAuthority(true)
            .publicKey(connector.authority.getKeyPair().getPublic())
            .notAfter(Instant.now().minusSeconds(3600))
            .buildIssuedBy(createAuthority("CN=earlier"));
    var previousContext = connector.credentials.getConnectorContext();

    Files.writeString(
        directory.resolve("connector.pem"),
        crossSigned.getCertificatePEM(),
        StandardOpenOption.APPEND);
    while (connector.credentials.getConnectorContext().equals(previousContext)) {
      Thread.sleep(100);
    }

    openAdmittedConnection(Role.SERVER);
    assertThat(outbound.closeEvents).isEmpty();
  }

  @Test
  void relayedClientsAreLimitedButNodesAreNot() throws Exception {
    openAdmittedConnection(Role.CLIENT);
    openAdmittedConnection(Role.SERVER);

    assertThat(takeNext(openConnection(Role.CLIENT).messages))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.message()).contains("max-client-connections=1"));
  }

  @Test
  void gatewayPassesTheClientLimitButATokenCannotClaimToBeOne() throws Exception {
    openAdmittedConnection(Role.CLIENT);
    String token =
        acceptor
            .credentials
            .getTokenKeys()
            .signToken(new AccessToken("ada", List.of(Operation.ADMIN), List.of(), expiry));
    ClientTls tls = ClientTls.readFrom(connector.caFile);
    RecordingHandler impostor = new RecordingHandler();
    NettyRuntime runtime = connector.fixture.runtime;

    connector.fixture.runOnLoop(
        () -> {
          runtime.connect(address, tls, impostor).send(createGatewayHello(token));
          runtime.connect(address, new RecordingHandler()).send(createGatewayHello(""));
        });

    assertThat(takeNext(inbound.messages)).isEqualTo(createGatewayHello(""));
    assertThat(((Refusal) takeNext(impostor.messages)).message())
        .contains("max-client-connections=1");
  }

  private static Hello createGatewayHello(String token) {
    return new Hello(
        SessionMessage.PROTOCOL_VERSION,
        CLUSTER_ID,
        Role.CLIENT,
        1,
        Hello.GATEWAY_INCARNATION,
        0,
        token);
  }

  @Test
  void nodeThatMayLackARevocationServesOnlyStatistics() throws Exception {
    acceptor.credentials.setRuleSource(() -> TenantRules.EMPTY, () -> true);
    String token =
        acceptor
            .credentials
            .getTokenKeys()
            .signToken(new AccessToken("ada", List.of(Operation.ADMIN), List.of(), expiry));
    ClientTls tls = ClientTls.readFrom(connector.caFile);
    RecordingHandler outbound = new RecordingHandler();

    connector.fixture.runOnLoop(
        () -> {
          Connection connection = connector.fixture.runtime.connect(address, tls, outbound);
          connection.send(
              new Hello(SessionMessage.PROTOCOL_VERSION, CLUSTER_ID, Role.CLIENT, 1, 0, 0, token));
          connection.send(new FetchStatistics(1));
          connection.send(new Unsubscribe(2));
        });

    assertThat(takeNext(outbound.messages))
        .isEqualTo(
            new Refusal(
                Refusal.CONNECTION_ID,
                RefusalCode.INTERRUPTED,
                0,
                NodeCredentials.UNCONFIRMED_MESSAGE));
    assertThat(takeNext(inbound.messages)).isInstanceOf(Hello.class);
    assertThat(inbound.messages).containsExactly(new FetchStatistics(1));
  }

  @Test
  void largeHandshakesAreClosedBeyondTheirLimitAndNodesPass() throws Exception {
    RecordingHandler admitted = openAdmittedConnection(Role.SERVER);
    // A whole record. With the start of another, it is most of a ClientHello of 32,000 bytes.
    byte[] record = Arrays.copyOf(HexFormat.of().parseHex("160301400001007d00"), 5 + (16 << 10));
    List<Socket> sockets = new ArrayList<>();

    for (int count = 0; count < 150; count++) {
      Socket socket = new Socket(address.host(), address.port());
      resources.add(socket);
      sockets.add(socket);
      socket.setSoTimeout(1);
      socket.getOutputStream().write(record);
      socket.getOutputStream().write(record, 0, 15_000);
    }
    while (sockets.stream().allMatch(NodeTrustTest::isOpen)) {
      Thread.sleep(10);
    }

    // The timeout of a handshake would close all of them together.
    Thread.sleep(1000);
    assertThat(sockets).anyMatch(NodeTrustTest::isOpen);
    openAdmittedConnection(Role.SERVER);
    assertThat(admitted.closeEvents).isEmpty();
  }

  private static boolean isOpen(Socket socket) {
    try {
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  private RecordingHandler openAdmittedConnection(Role role) throws Exception {
    RecordingHandler outbound = openConnection(role);
    assertThat(takeNext(inbound.messages)).isInstanceOf(Hello.class);
    return outbound;
  }

  private RecordingHandler openConnection(Role role) throws Exception {
    RecordingHandler outbound = new RecordingHandler();
    Hello hello = new Hello(SessionMessage.PROTOCOL_VERSION, CLUSTER_ID, role, 1, 0, 0, "");
    connector.fixture.runOnLoop(
        () -> connector.fixture.runtime.connect(address, outbound).send(hello));
    return outbound;
  }

  private X509Bundle createAuthority(String subject) throws Exception {
    return createBuilder(subject).setIsCertificateAuthority(true).buildSelfSigned();
  }

  private CertificateBuilder createBuilder(String subject) {
    return new CertificateBuilder().subject(subject).notAfter(expiry);
  }

  private void writeCertificate(String name, X509Bundle authority, Instant notAfter)
      throws Exception {
    X509Bundle bundle =
        createBuilder("CN=" + name + ",OU=" + CLUSTER_ID)
            .notAfter(notAfter)
            .addSanIpAddress(address.host())
            .buildIssuedBy(authority);
    Files.writeString(directory.resolve(name + ".pem"), bundle.getCertificatePEM());
    Files.writeString(directory.resolve(name + ".key"), bundle.getPrivateKeyPEM());
  }

  private TestNode startNode(String name, X509Bundle authority, String authorities)
      throws Exception {
    writeCertificate(name, authority, expiry);
    Path caFile = Files.writeString(directory.resolve(name + ".ca"), authorities);
    Path tokenKeyFile = directory.resolve(name + ".keys");
    TokenKeys.generate().writeTo(tokenKeyFile);
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.CLUSTER_ID, CLUSTER_ID)
            .with(NodeSettings.ADDRESS, address)
            .with(ConnectionSettings.MAX_CLIENT_CONNECTIONS, 1)
            .with(SecuritySettings.TLS_CERTIFICATE_FILE, directory.resolve(name + ".pem"))
            .with(SecuritySettings.TLS_KEY_FILE, directory.resolve(name + ".key"))
            .with(SecuritySettings.TLS_CA_FILE, caFile)
            .with(SecuritySettings.TOKEN_KEY_FILE, tokenKeyFile);
    NodeCredentials credentials = NodeCredentials.load(settings);
    RuntimeFixture fixture = new RuntimeFixture(credentials, settings);
    resources.addAll(List.of(credentials, fixture));
    return new TestNode(fixture, credentials, caFile, authority);
  }
}
