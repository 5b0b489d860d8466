package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A runtime that a test drives from its own thread. */
final class RuntimeFixture implements AutoCloseable {
  static final int TIMEOUT_SECONDS = 30;

  /** Test code that runs on the loop. */
  interface Action {
    void run() throws Exception;
  }

  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final NettyRuntime runtime;

  RuntimeFixture(Transport transport) {
    runtime = new NettyRuntime("test-loop", failures::add, transport);
  }

  RuntimeFixture(NodeCredentials credentials, Settings settings) {
    runtime = new NettyRuntime("test-loop", failures::add, credentials, settings);
  }

  RuntimeFixture(Transport transport, Settings settings) {
    runtime =
        new NettyRuntime("test-loop", failures::add, transport, null, settings, new SharedPort());
  }

  RuntimeFixture(RuntimeFixture first, Settings settings) {
    runtime = first.runtime.startSibling("test-sibling", failures::add, settings);
  }

  static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(element).as("next element within %d s", TIMEOUT_SECONDS).isNotNull();
    return element;
  }

  <T> T callOnLoop(Callable<T> callable) throws Exception {
    FutureTask<T> task = new FutureTask<>(callable);
    runtime.execute(task);
    try {
      return task.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  void runOnLoop(Action action) throws Exception {
    callOnLoop(
        () -> {
          action.run();
          return true;
        });
  }

  @Override
  public void close() {
    runtime.close();
    assertThat(failures).isEmpty();
  }
}
