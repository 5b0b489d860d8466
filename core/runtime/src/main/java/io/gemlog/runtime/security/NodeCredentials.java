package io.gemlog.runtime.security;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's certificate and token keys. A daemon thread reloads changed files every second, so
 * callers fetch a context for each connection and the keys for each token. Any thread may call it.
 */
public final class NodeCredentials implements AutoCloseable {
  /** Says why a token is not accepted while {@link #mayLackRevocations}. */
  public static final String UNCONFIRMED_MESSAGE =
      "the server may lack a revocation, since no other node has confirmed its view recently";

  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(14);

  private record Contexts(
      SslContext acceptor,
      SslContext connector,
      SslContext http,
      X509TrustManager authorities,
      Instant expiry,
      Instant chainExpiry) {}

  private final String clusterId;
  private final Reloadable<Contexts> contexts;
  private final Reloadable<TokenKeys> tokenKeys;
  private final ScheduledExecutorService reloader;
  private volatile LongSupplier clock = System::currentTimeMillis;
  private volatile LongSupplier tokenClock = System::currentTimeMillis;
  private volatile boolean clockConfirmed = true;
  private volatile Supplier<@Nullable TenantRules> rules = () -> TenantRules.EMPTY;
  private volatile LongConsumer viewRequirement = index -> {};
  private volatile BooleanSupplier rulesUnconfirmed = () -> false;

  private NodeCredentials(Settings settings) throws IOException {
    String id = settings.get(NodeSettings.CLUSTER_ID);
    Path certificateFile = Path.of(settings.get(SecuritySettings.TLS_CERTIFICATE_FILE));
    Path keyFile = Path.of(settings.get(SecuritySettings.TLS_KEY_FILE));
    Path caFile = Path.of(settings.get(SecuritySettings.TLS_CA_FILE));
    Path tokenKeyFile = Path.of(settings.get(SecuritySettings.TOKEN_KEY_FILE));
    Address address = settings.get(NodeSettings.ADDRESS);
    clusterId = id;
    contexts =
        new Reloadable<>(
            List.of(certificateFile, keyFile, caFile),
            () -> loadContexts(id, address, certificateFile, keyFile, caFile));
    tokenKeys =
        new Reloadable<>(
            List.of(tokenKeyFile), () -> TokenKeys.readFrom(tokenKeyFile).withClusterAudience(id));
    reloader = Executors.newSingleThreadScheduledExecutor(NodeCredentials::createThread);
    for (Reloadable<?> value : List.of(contexts, tokenKeys)) {
      reloader.scheduleWithFixedDelay(value::reloadIfChanged, 1, 1, TimeUnit.SECONDS);
    }
    reloader.scheduleWithFixedDelay(this::warnOfExpiry, 0, 1, TimeUnit.HOURS);
  }

  /** Returns the credentials that {@link SecuritySettings} name, or null if they name none. */
  public static @Nullable NodeCredentials load(Settings settings) throws IOException {
    return SecuritySettings.hasCredentials(settings) ? new NodeCredentials(settings) : null;
  }

  private static Contexts loadContexts(
      String clusterId, Address address, Path certificateFile, Path keyFile, Path caFile)
      throws IOException {
    List<X509Certificate> chain = TlsContexts.readCertificates(certificateFile);
    X509Certificate certificate = chain.get(0);
    if (!TlsContexts.hasOrganizationalUnit(certificate, clusterId)) {
      throw new IOException(
          "certificate file=%s has subject=\"%s\", which lacks OU=%s, the cluster id"
              .formatted(certificateFile, certificate.getSubjectX500Principal(), clusterId));
    }
    List<X509Certificate> authorities = TlsContexts.readCertificates(caFile);
    Contexts loaded =
        new Contexts(
            TlsContexts.createAcceptorContext(certificateFile, keyFile, caFile),
            TlsContexts.createConnectorContext(certificateFile, keyFile, caFile),
            TlsContexts.createHttpContext(certificateFile, keyFile),
            TlsContexts.createTrustManager(authorities),
            CertificateExpiry.computeExpiry(chain, authorities),
            CertificateExpiry.computePathExpiry(chain, authorities));
    Throwable failure = HandshakeCheck.findFailure(loaded.connector(), loaded.acceptor(), address);
    if (failure != null) {
      throw new IOException(
          "certificate file=%s, key file=%s and CA file=%s fail a handshake for host=%s: %s"
              .formatted(certificateFile, keyFile, caFile, address.host(), failure.getMessage()),
          failure);
    }
    return loaded;
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "credential-reloader");
    thread.setDaemon(true);
    return thread;
  }

  private void warnOfExpiry() {
    if (Instant.now().plus(EXPIRY_WARNING_PERIOD).isAfter(getCertificateExpiry())) {
      LoggerFactory.getLogger(NodeCredentials.class)
          .warn("The node's certificate or its CA expires at {}", getCertificateExpiry());
    }
  }

  /** Returns when the first certificate of the node's chain, or its CA, expires. */
  public Instant getCertificateExpiry() {
    return contexts.get().expiry();
  }

  /** Returns when the first certificate of the node's chain expires, which ends its handshakes. */
  Instant getChainExpiry() {
    return contexts.get().chainExpiry();
  }

  /** Returns the context of the binary protocol's listener. */
  public SslContext getAcceptorContext() {
    return contexts.get().acceptor();
  }

  /** Returns the context for connections to other nodes. */
  public SslContext getConnectorContext() {
    return contexts.get().connector();
  }

  /** Returns the context of the HTTP listener. */
  public SslContext getHttpContext() {
    return contexts.get().http();
  }

  /** Returns the current authorities, which are a new object after each change of the files. */
  X509TrustManager getAuthorities() {
    return contexts.get().authorities();
  }

  /**
   * Returns the Unix time by which other nodes' certificates expire. It is the local wall clock
   * until the first call of {@link #setClockMillis}.
   */
  public long getClockMillis() {
    return clock.getAsLong();
  }

  /** Makes {@link #getClockMillis} count on from {@code clockMillis}, on the monotonic clock. */
  public void setClockMillis(long clockMillis) {
    long startNanos = System.nanoTime();
    clock = () -> clockMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns the Unix time by which tokens expire, which is the later one in doubt. */
  public long getTokenClockMillis() {
    return tokenClock.getAsLong();
  }

  /** Replaces the local wall clock in {@link #getTokenClockMillis}. Any thread calls it. */
  public void setTokenClock(LongSupplier source) {
    tokenClock = source;
  }

  /** Sets whether other nodes agree with {@link #getTokenClockMillis}. It is initially true. */
  public void setClockConfirmed(boolean confirmed) {
    clockConfirmed = confirmed;
  }

  /** Returns why a client should retry after {@code failure}, or null if that is final. */
  public @Nullable String findRetryReason(InvalidTokenException failure) {
    return clockConfirmed || !failure.isTimeDependent()
        ? null
        : "too few nodes confirm the clock of this server, by which " + failure.getMessage();
  }

  /** Returns the current keys, which are a new object after each change of the file. */
  public TokenKeys getTokenKeys() {
    return tokenKeys.get();
  }

  /**
   * Sets what returns the revocations, or null until they are loaded, and what returns {@link
   * #mayLackRevocations}. Any thread calls both.
   */
  public void setRuleSource(Supplier<@Nullable TenantRules> source, BooleanSupplier unconfirmed) {
    rules = source;
    rulesUnconfirmed = unconfirmed;
  }

  /** Sets what implements {@link #requireViewIndex}. Any thread calls it. */
  public void setViewRequirement(LongConsumer requirement) {
    viewRequirement = requirement;
  }

  /** Makes {@link #mayLackRevocations} true until the node's view has reached {@code index}. */
  public void requireViewIndex(long index) {
    viewRequirement.accept(index);
  }

  /** Returns whether tokens must wait. Call it before {@link #getTokenVerifier}. */
  public boolean mayLackRevocations() {
    return rulesUnconfirmed.getAsBoolean();
  }

  public TokenVerifier getTokenVerifier() {
    return new TokenVerifier(tokenKeys.get(), rules.get());
  }

  /**
   * Returns whether the other side of a completed handshake is a node of this cluster. The
   * handshake has verified the chain; the subject excludes other certificates of a shared CA.
   */
  public boolean isNode(SSLSession session) {
    try {
      return session.getPeerCertificates()[0] instanceof X509Certificate certificate
          && TlsContexts.hasOrganizationalUnit(certificate, clusterId);
    } catch (SSLPeerUnverifiedException noCertificate) {
      return false;
    }
  }

  /** Stops reloading. */
  @Override
  public void close() {
    reloader.shutdownNow();
  }
}
