package io.gemlog.bench.driver;

import io.gemlog.bench.workload.Workload;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Independent Gemlog clients, each with its own connections, that share a few event loops. */
public final class GemlogDriver implements FullDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(GemlogDriver.class);

  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final List<ClientSlot> slots = new ArrayList<>();
  private final ClientBuilder builder;

  private record ClientSlot(NettyRuntime runtime, AtomicReference<GemlogClient> client) {}

  public GemlogDriver(ClientBuilder builder, int clientCount, int eventLoopCount) {
    // Independent editors share each client.
    this.builder = builder.chainConditionalWrites(false);
    addClients(clientCount, eventLoopCount);
  }

  /** Gives editing sessions their own event loops, so that they cannot delay the other clients. */
  public GemlogDriver(ClientBuilder builder, Workload workload) {
    this(builder, workload.generator().clients(), workload.generator().eventLoops());
    if (workload.sessions().isEnabled()) {
      addClients(workload.sessions().clients(), workload.sessions().eventLoops());
    }
  }

  private void addClients(int clientCount, int eventLoopCount) {
    int firstRuntimeIndex = runtimes.size();
    for (int index = 0; index < clientCount; index++) {
      if (index < eventLoopCount) {
        runtimes.add(
            new NettyRuntime(
                "bench-client-" + runtimes.size(),
                failure -> LOGGER.error("a client's event loop stopped", failure)));
      }
      NettyRuntime runtime = runtimes.get(firstRuntimeIndex + index % eventLoopCount);
      slots.add(new ClientSlot(runtime, new AtomicReference<>(builder.build(runtime, runtime))));
    }
  }

  private GemlogClient getClient(int clientIndex) {
    return Objects.requireNonNull(slots.get(clientIndex).client.get());
  }

  @Override
  public void restartClient(int clientIndex) {
    getClient(clientIndex).close();
    ClientSlot slot = slots.get(clientIndex);
    slot.client.set(builder.build(slot.runtime, slot.runtime));
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return getClient(clientIndex).getLastEntryNumber(log);
  }

  @Override
  public void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback) {
    reportOutcome(getClient(clientIndex).append(log, data), callback);
  }

  @Override
  public void appendIf(
      int clientIndex,
      String log,
      long expectedLastEntryNumber,
      byte[] data,
      Consumer<AppendOutcome> callback) {
    reportOutcome(getClient(clientIndex).appendIf(log, expectedLastEntryNumber, data), callback);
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
    return getClient(clientIndex).appendBatch(log, entries);
  }

  @Override
  public CompletableFuture<LogSlice> read(
      int clientIndex, String log, long fromEntryNumber, int maxEntries) {
    return fromEntryNumber == 0
        ? getClient(clientIndex).readLast(log, maxEntries)
        : getClient(clientIndex).read(log, fromEntryNumber, maxEntries);
  }

  @Override
  public Flow.Publisher<Entry> subscribe(int clientIndex, String log, long fromEntryNumber) {
    return getClient(clientIndex).subscribe(log, fromEntryNumber);
  }

  @Override
  public CompletableFuture<?> trim(int clientIndex, String log, long beforeEntryNumber) {
    return getClient(clientIndex).trim(log, beforeEntryNumber);
  }

  @Override
  public void close() {
    for (int index = 0; index < slots.size(); index++) {
      getClient(index).close();
    }
    runtimes.forEach(NettyRuntime::close);
  }
}
