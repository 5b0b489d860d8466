package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.findFreeAddress;
import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.DeferredTask;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListenerTest {
  @Test
  void acceptsWaitingConnectionsUpToItsLimitInOneIteration() throws Exception {
    Address address = findFreeAddress();
    BlockingQueue<Integer> countsByIteration = new LinkedBlockingQueue<>();
    AtomicInteger acceptedCount = new AtomicInteger();
    try (RuntimeFixture fixture = new RuntimeFixture(Transport.findBest())) {
      DeferredTask iterationEnd =
          new DeferredTask(
              fixture.runtime, () -> countsByIteration.add(acceptedCount.getAndSet(0)));
      fixture.callOnLoop(
          () -> {
            fixture.runtime.listenForChannels(
                address,
                /* maxAcceptsPerIteration= */ 4,
                channel -> {
                  channel.unsafe().closeForcibly();
                  acceptedCount.incrementAndGet();
                  iterationEnd.request();
                });
            for (int count = 0; count < 6; count++) {
              new Socket(address.host(), address.port()).close();
            }
            return true;
          });
      assertThat(takeNext(countsByIteration)).isEqualTo(4);
      assertThat(takeNext(countsByIteration)).isEqualTo(2);
    }
  }
}
