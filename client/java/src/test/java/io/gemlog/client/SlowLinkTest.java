package io.gemlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Failures;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A message needs longer than the first ping timeout to cross a link. */
class SlowLinkTest {
  private static final int ENTRY_BYTES = 900 << 10;
  private static final int BYTES_PER_STEP = 4 << 10;
  private static final Duration STEP_DURATION = Duration.ofMillis(15);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final NettyRuntime runtime =
      new NettyRuntime(
          "server", Throwable::printStackTrace, /* credentials= */ null, Settings.DEFAULTS);
  private final AtomicInteger connectionCount = new AtomicInteger();
  private ServerSocket proxy;
  private GemlogClient client;
  private volatile boolean slow;

  @BeforeEach
  void startServer() throws IOException {
    proxy = new ServerSocket(0);
    Address proxyAddress = new Address("127.0.0.1", proxy.getLocalPort());
    Address address;
    try (var probe = new ServerSocket(0)) {
      address = new Address("127.0.0.1", probe.getLocalPort());
    }
    ScriptedServer server = new ScriptedServer(0, new ScriptedStore(ScriptedCluster.SHARD_COUNT));
    server.applyDelta(ScriptedCluster.createView(1, List.of(proxyAddress), 0));
    CompletableFuture.runAsync(() -> server.listen(runtime, address), runtime).join();
    executor.submit(() -> acceptConnections(address));
    client = GemlogClient.builder(proxyAddress.toString()).timeout(Duration.ofMinutes(1)).build();
  }

  @AfterEach
  void stopServer() throws IOException {
    executor.shutdownNow();
    client.close();
    runtime.close();
    proxy.close();
  }

  @Test
  void keepsConnectionWhileLargeEntryArrives() {
    client.append("large", new byte[ENTRY_BYTES]).join();
    slow = true;
    connectionCount.set(0);

    LogSlice slice = client.read("large", 1, 1).join();

    assertThat(slice.entries().getFirst().data()).hasSize(ENTRY_BYTES);
    assertThat(connectionCount).as("further connections").hasValue(0);
  }

  @Test
  void keepsConnectionWhileLargeEntryIsUploaded() {
    client.append("small", new byte[1]).join();
    slow = true;
    connectionCount.set(0);

    client.append("large", new byte[ENTRY_BYTES]).join();

    assertThat(connectionCount).as("further connections").hasValue(0);
  }

  @Test
  @ExpectedToFail(
      value = "a connection sends whole requests in order",
      withExceptions = BlockedAppendError.class)
  void smallAppendPassesALongUploadToAnotherLog() {
    client.append("small", new byte[1]).join();
    slow = true;
    var _ = client.append("large", new byte[ENTRY_BYTES]);

    var append = client.withTimeout(Duration.ofMillis(500)).append("small", new byte[1]);

    Throwable failure = append.handle((_, cause) -> cause).join();
    if (failure != null) {
      assertThat(Failures.unwrapFailure(failure)).isInstanceOf(GemlogException.class);
      throw new BlockedAppendError();
    }
    assertThat(append.join().lastEntryNumber()).isEqualTo(2);
  }

  private static final class BlockedAppendError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  private Void acceptConnections(Address address) throws IOException {
    while (true) {
      Socket accepted = proxy.accept();
      connectionCount.incrementAndGet();
      Socket target = new Socket(InetAddress.ofLiteral(address.host()), address.port());
      executor.submit(createCopyTask(accepted, target));
      executor.submit(createCopyTask(target, accepted));
    }
  }

  private Callable<Void> createCopyTask(Socket source, Socket destination) {
    return () -> {
      try (source;
          destination) {
        byte[] buffer = new byte[BYTES_PER_STEP];
        for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
          destination.getOutputStream().write(buffer, 0, count);
          if (slow && count == BYTES_PER_STEP) {
            Thread.sleep(STEP_DURATION);
          }
        }
        return null;
      }
    };
  }
}
