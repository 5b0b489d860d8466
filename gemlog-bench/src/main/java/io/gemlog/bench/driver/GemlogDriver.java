package io.gemlog.bench.driver;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.runtime.netty.NettyRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Independent Gemlog clients, each with its own connections, that share a few event loops. */
public final class GemlogDriver implements FullDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(GemlogDriver.class);

  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final GemlogClient[] clients;

  public GemlogDriver(ClientBuilder builder, int clientCount, int eventLoopCount) {
    for (int index = 0; index < Math.min(clientCount, eventLoopCount); index++) {
      runtimes.add(
          new NettyRuntime(
              "bench-client-" + index,
              failure -> LOGGER.error("a client's event loop stopped", failure)));
    }
    clients = new GemlogClient[clientCount];
    for (int index = 0; index < clientCount; index++) {
      NettyRuntime runtime = runtimes.get(index % runtimes.size());
      clients[index] = builder.build(runtime, runtime);
    }
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return clients[clientIndex].getLastEntryNumber(log);
  }

  @Override
  public void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback) {
    reportOutcome(clients[clientIndex].append(log, data), callback);
  }

  @Override
  public void appendIf(
      int clientIndex,
      String log,
      long expectedLastEntryNumber,
      byte[] data,
      Consumer<AppendOutcome> callback) {
    reportOutcome(clients[clientIndex].appendIf(log, expectedLastEntryNumber, data), callback);
  }

  private static void reportOutcome(
      CompletableFuture<Acknowledgment> append, Consumer<AppendOutcome> callback) {
    append.whenComplete(
        (acknowledgment, failure) ->
            callback.accept(
                failure == null
                    ? AppendOutcome.ofAcknowledgment(
                        acknowledgment.lastEntryNumber(), acknowledgment.copyCount())
                    : classifyFailure(failure)));
  }

  private static AppendOutcome classifyFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          classifyFailure(wrapper.getCause());
      case ConflictException conflict -> AppendOutcome.ofConflict(conflict.getLastEntryNumber());
      case RejectedException rejection -> AppendOutcome.ofRejection(rejection.toString());
      default -> AppendOutcome.ofUnknown(failure.toString());
    };
  }

  @Override
  public CompletableFuture<?> appendBatch(int clientIndex, String log, List<byte[]> entries) {
    return clients[clientIndex].appendBatch(log, entries);
  }

  @Override
  public CompletableFuture<LogSlice> read(
      int clientIndex, String log, long fromEntryNumber, int maxEntries) {
    return fromEntryNumber == 0
        ? clients[clientIndex].readLast(log, maxEntries)
        : clients[clientIndex].read(log, fromEntryNumber, maxEntries);
  }

  @Override
  public Flow.Publisher<Entry> subscribe(int clientIndex, String log, long fromEntryNumber) {
    return clients[clientIndex].subscribe(log, fromEntryNumber);
  }

  @Override
  public CompletableFuture<?> trim(int clientIndex, String log, long beforeEntryNumber) {
    return clients[clientIndex].trim(log, beforeEntryNumber);
  }

  @Override
  public void close() {
    for (GemlogClient client : clients) {
      client.close();
    }
    runtimes.forEach(NettyRuntime::close);
  }
}
