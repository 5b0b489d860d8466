package io.gemlog.client;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.ClientTls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Configures a {@link GemlogClient}. Start with {@link GemlogClient#builder}. */
public final class ClientBuilder {
  private final List<Address> bootstrapAddresses;
  private String clusterId = "";
  private @Nullable ClientTls tls;
  private @Nullable Supplier<String> tokenSupplier;
  private Duration timeout = Duration.ofSeconds(10);
  private int maxPendingRequests = 250_000;
  private long maxPendingBytes = 128 << 20;
  private int maxResultBytes = 128 << 20;
  private int maxSubscriptions = 250_000;
  private int subscriptionBufferBytes = 256 << 10;
  private boolean chainConditionalWrites = true;
  private boolean ordersMultiStepCalls = true;
  private boolean isGateway;
  private boolean storesEntryNumbers = true;
  private @Nullable LongConsumer rulesIndexListener;

  ClientBuilder(List<Address> bootstrapAddresses) {
    checkArgument(!bootstrapAddresses.isEmpty(), "bootstrapAddresses is empty");
    this.bootstrapAddresses = List.copyOf(bootstrapAddresses);
  }

  /** Accepts only this cluster. By default the client keeps to the first cluster that answers. */
  public ClientBuilder clusterId(String clusterId) {
    this.clusterId = clusterId;
    return this;
  }

  /**
   * Whether the application may continue from entry numbers that this client has not returned,
   * which is the default. Unless it then sets {@link #clusterId}, a cluster that was restored from
   * a backup refuses it until {@code gemlog admin confirm-cursor-reset}.
   */
  public ClientBuilder storesEntryNumbers(boolean storesEntryNumbers) {
    this.storesEntryNumbers = storesEntryNumbers;
    return this;
  }

  /** Connects through TLS, or in plaintext if {@code tls} is null, which is the default. */
  public ClientBuilder tls(@Nullable ClientTls tls) {
    this.tls = tls;
    return this;
  }

  /** Sets the access token, which needs {@link #tls}. By default there is none. */
  public ClientBuilder token(String token) {
    return tokenSupplier(() -> token);
  }

  /**
   * Takes the access token of each new connection from {@code tokenSupplier}, which runs on the
   * client's thread and must not block. A server closes a connection when its token expires, and
   * the client then continues with the supplier's current one. All must have the same subject.
   */
  public ClientBuilder tokenSupplier(Supplier<String> tokenSupplier) {
    this.tokenSupplier = tokenSupplier;
    return this;
  }

  /** Sets how long a request may take, retries included. The default is 10 s. */
  public ClientBuilder timeout(Duration timeout) {
    DefaultClient.checkTimeout(timeout);
    this.timeout = timeout;
    return this;
  }

  /**
   * Rejects a write while this many writes are incomplete, and likewise a read. The default is
   * 250,000.
   */
  public ClientBuilder maxPendingRequests(int maxPendingRequests) {
    checkPositive("maxPendingRequests", maxPendingRequests);
    this.maxPendingRequests = maxPendingRequests;
    return this;
  }

  /** Rejects a write that takes the incomplete ones above this size. The default is 128 MiB. */
  public ClientBuilder maxPendingBytes(long maxPendingBytes) {
    checkPositive("maxPendingBytes", maxPendingBytes);
    this.maxPendingBytes = maxPendingBytes;
    return this;
  }

  /** Limits the result of one read or listing. The default is 128 MiB. */
  public ClientBuilder maxResultBytes(int maxResultBytes) {
    checkPositive("maxResultBytes", maxResultBytes);
    this.maxResultBytes = maxResultBytes;
    return this;
  }

  /** Rejects a subscription while this many are open. The default is 250,000. */
  public ClientBuilder maxSubscriptions(int maxSubscriptions) {
    checkPositive("maxSubscriptions", maxSubscriptions);
    this.maxSubscriptions = maxSubscriptions;
    return this;
  }

  /**
   * Sets how far a subscription receives ahead of its subscriber's demand, plus at most one entry.
   * The default is 256 KiB. A subscriber that keeps up uses none of it.
   */
  public ClientBuilder subscriptionBufferBytes(int subscriptionBufferBytes) {
    checkPositive("subscriptionBufferBytes", subscriptionBufferBytes);
    Limits.checkLimit("subscriptionBufferBytes", subscriptionBufferBytes, 1 << 30);
    this.subscriptionBufferBytes = subscriptionBufferBytes;
    return this;
  }

  /**
   * Sets whether a conditional write depends on the incomplete append that it continues, as {@link
   * GemlogClient#appendIf} describes. The default is true. With false, each is tested on its own
   * condition, which suits independent editors that share the client and a log.
   */
  public ClientBuilder chainConditionalWrites(boolean chainConditionalWrites) {
    this.chainConditionalWrites = chainConditionalWrites;
    return this;
  }

  /**
   * Sets whether the writes to a log wait for an earlier fork, fence or snapshot of it, which take
   * several steps. The default is true. With false they can overtake it, which suits a gateway.
   */
  public ClientBuilder ordersMultiStepCalls(boolean ordersMultiStepCalls) {
    this.ordersMultiStepCalls = ordersMultiStepCalls;
    return this;
  }

  /**
   * For a server's HTTP gateway, which nodes admit beyond {@code max-client-connections}. They
   * ignore this from a client with a token.
   */
  public ClientBuilder markAsGateway() {
    isGateway = true;
    return this;
  }

  /**
   * For a gateway with a node's certificate, on its own loop: {@code listener} gets the index of a
   * view with new revocations, before any result that is later than their completion.
   */
  public ClientBuilder rulesIndexListener(@Nullable LongConsumer listener) {
    this.rulesIndexListener = listener;
    return this;
  }

  /** Creates a client with a thread of its own. It connects at its first request. */
  public GemlogClient build() {
    return buildWithThread(toOptions(/* shedsLoad= */ true));
  }

  /**
   * Creates a client like {@link #build()}, with the operations that backup tools need. It rejects
   * no request because a server is slow, so the caller must limit its incomplete requests.
   */
  public BackupClient buildBackupClient() {
    return buildWithThread(toOptions(/* shedsLoad= */ false));
  }

  private BackupClient buildWithThread(ClientOptions options) {
    CompletableFuture<Throwable> loopFailure = new CompletableFuture<>();
    NettyRuntime runtime = new NettyRuntime("gemlog-client", loopFailure::complete);
    ClientEngine engine = new ClientEngine(runtime, runtime, options);
    loopFailure.thenAccept(engine::abort);
    return new DefaultClient(engine, timeout, runtime::closeWithTimeout);
  }

  /**
   * Creates a client on the caller's event loop, for a simulation or for use inside a server.
   * Closing the client leaves the loop running.
   */
  public GemlogClient build(EventLoop loop, Network network) {
    return build(loop, network, (delta, tester) -> {});
  }

  /** Creates a gateway's client, like {@link #build(EventLoop, Network)}. */
  public GemlogClient build(EventLoop loop, Network network, ClusterObserver observer) {
    ClientEngine engine = new ClientEngine(loop, network, toOptions(/* shedsLoad= */ true));
    engine.observer = observer;
    engine.rulesIndexListener = rulesIndexListener;
    return new DefaultClient(engine, timeout, () -> {});
  }

  ClientOptions toOptions(boolean shedsLoad) {
    checkArgument(tokenSupplier == null || tls != null, "a token is sent only through TLS");
    return new ClientOptions(
        bootstrapAddresses,
        clusterId,
        storesEntryNumbers && clusterId.isEmpty(),
        tls,
        tokenSupplier,
        maxPendingRequests,
        maxPendingBytes,
        maxResultBytes,
        maxSubscriptions,
        subscriptionBufferBytes,
        chainConditionalWrites,
        ordersMultiStepCalls,
        isGateway,
        shedsLoad);
  }

  private static void checkPositive(String parameter, long value) {
    checkArgument(value > 0, "%s=%d is not positive", parameter, value);
  }
}
