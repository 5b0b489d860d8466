package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.createTexts;
import static io.gemlog.client.ScriptedCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.netty.NettyRuntime;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the client with its own thread, over a loopback socket. */
class ThreadedClientTest {
  @Test
  void keepsEachThreadsOrder() throws Exception {
    Address address;
    try (var probe = new ServerSocket(0)) {
      address = new Address("127.0.0.1", probe.getLocalPort());
    }
    ScriptedStore store = new ScriptedStore(ScriptedCluster.SHARD_COUNT);
    ScriptedServer server = new ScriptedServer(0, store);
    server.applyDelta(ScriptedCluster.createView(1, List.of(address), 0));
    List<String> texts = createTexts(2000);
    List<String> logs = List.of("a", "b", "c", "d");
    try (NettyRuntime runtime = new NettyRuntime("server", Throwable::printStackTrace);
        GemlogClient client = GemlogClient.builder(address.toString()).build()) {
      runtime.execute(() -> server.listen(runtime, address));
      logs.parallelStream()
          .forEach(
              log ->
                  texts.stream()
                      .map(text -> client.append(log, encodeText(text)))
                      .toList()
                      .forEach(CompletableFuture::join));
    }
    assertThat(logs).allSatisfy(log -> assertThat(store.getTexts(log)).isEqualTo(texts));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closeReturnsWhileACallbackWaitsForTheCaller() throws Exception {
    Object sessionLock = new Object();
    var subscriber =
        new RecordingSubscriber(1) {
          @Override
          public void onError(Throwable failure) {
            synchronized (sessionLock) {
              super.onError(failure);
            }
          }
        };
    try (var silentServer = new ServerSocket(0)) {
      GemlogClient client =
          GemlogClient.builder("127.0.0.1:" + silentServer.getLocalPort()).build();
      client.subscribe("log", 1).subscribe(subscriber);
      synchronized (sessionLock) {
        client.close();
      }
    }
    assertThatThrownBy(subscriber.termination::join).hasMessageContaining("the client is closed");
  }
}
