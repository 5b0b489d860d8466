package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class AddressResolverTest {
  @AutoClose private final RuntimeFixture fixture = new RuntimeFixture(Transport.findBest());
  private final BlockingQueue<Object> results = new LinkedBlockingQueue<>();

  private void resolve(AddressResolver resolver, Address address) throws Exception {
    fixture.runOnLoop(() -> resolver.resolveAddress(address, results::add, results::add));
  }

  @Test
  void aBlockedLookupDelaysNoOtherAddress() throws Exception {
    CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    AddressResolver resolver =
        new AddressResolver(fixture.runtime, host -> new InetAddress[] {answer.join()});
    resolve(resolver, new Address("slow", 1));
    resolve(resolver, new Address("127.0.0.1", 2));
    assertThat(takeNext(results)).isEqualTo(new InetSocketAddress(NetUtil.LOCALHOST4, 2));
    answer.complete(InetAddress.getLoopbackAddress());
    assertThat(takeNext(results))
        .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
  }

  @Test
  void lookupsReuseTheirThreads() throws Exception {
    int lookupCount = 100;
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    AddressResolver resolver =
        new AddressResolver(
            fixture.runtime,
            host -> {
              threads.add(Thread.currentThread());
              return new InetAddress[] {InetAddress.getLoopbackAddress()};
            });
    for (int index = 0; index < lookupCount; index++) {
      resolve(resolver, new Address("host" + index, 1));
      takeNext(results);
    }
    assertThat(threads).hasSizeLessThan(lookupCount);
  }

  @Test
  void reportsAnUnknownHostAndAnInvalidPort() throws Exception {
    AddressResolver resolver =
        new AddressResolver(
            fixture.runtime,
            host -> {
              throw new UnknownHostException(host);
            });
    resolve(resolver, new Address("missing", 1));
    assertThat(takeNext(results)).isEqualTo("cannot resolve address=missing:1");
    resolve(resolver, new Address("127.0.0.1", 70_000));
    assertThat(takeNext(results)).isEqualTo("cannot resolve address=127.0.0.1:70000");
  }

  @Test
  void connectionsFollowAMovedHostAndOutlastABlockedLookup() throws Exception {
    InetAddress moved = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    CompletableFuture<InetAddress> secondAnswer = new CompletableFuture<>();
    AtomicInteger lookupCount = new AtomicInteger();
    AddressResolver resolver =
        new AddressResolver(
            fixture.runtime,
            host ->
                new InetAddress[] {
                  lookupCount.incrementAndGet() == 1 ? NetUtil.LOCALHOST4 : secondAnswer.join()
                });
    Address address = new Address("server", 1);

    for (int attempt = 0; lookupCount.get() < 2; attempt++) {
      assertThat(attempt).as("connections without a new lookup").isLessThan(50);
      resolve(resolver, address);
      assertThat(takeNext(results)).isEqualTo(new InetSocketAddress(NetUtil.LOCALHOST4, 1));
      Thread.sleep(100);
    }
    secondAnswer.complete(moved);

    for (int attempt = 0; !new InetSocketAddress(moved, 1).equals(results.poll()); attempt++) {
      assertThat(attempt).as("connections to the previous address").isLessThan(50);
      resolve(resolver, address);
      Thread.sleep(100);
    }
  }
}
