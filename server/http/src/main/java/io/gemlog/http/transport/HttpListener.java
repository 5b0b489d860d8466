package io.gemlog.http.transport;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.DescriptorShare;
import io.gemlog.runtime.netty.NettyRuntime;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;

/**
 * Accepts HTTP connections, and gives each to the {@link HttpWorker} that has the fewest. Owned by
 * the first worker's loop.
 */
public final class HttpListener {
  /**
   * A further loop has a client with connections of its own, so it starts only when every loop has
   * this many HTTP connections. Sending to all of them then takes 10 to 25 ms.
   */
  private static final int CONNECTIONS_PER_BUSY_WORKER = 1024;

  /** Enough to keep the kernel's queue short, so that {@link AcceptQueue} decides the order. */
  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  /** Creates the routes of one loop. */
  public interface RouteFactory {
    /** A key is a path, or a prefix if it ends in "/" and is not the root. */
    Map<String, Route> createRoutes(NettyRuntime loop, PageMemory memory, ServerWatches watches);
  }

  private final NettyRuntime firstRuntime;
  private final IntFunction<NettyRuntime> runtimeFactory;
  private final RouteFactory routeFactory;
  private final Settings settings;
  private final SharedLimits limits;
  private final int maxWorkerCount;
  private final List<HttpWorker> workers = new CopyOnWriteArrayList<>();
  private final Drain drain;
  private final CompletableFuture<Channel> bound = new CompletableFuture<>();
  private final AcceptQueue<Channel> acceptQueue;
  private final DeferredTask startTask;
  private boolean acceptsPaused;

  /**
   * Creates the first worker.
   *
   * @param runtimeFactory starts the loop of a further worker, whose number is 2 or more
   */
  public HttpListener(
      Settings settings,
      Drain drain,
      NettyRuntime firstRuntime,
      IntFunction<NettyRuntime> runtimeFactory,
      RouteFactory routeFactory) {
    this.settings = settings;
    this.drain = drain;
    this.firstRuntime = firstRuntime;
    this.runtimeFactory = runtimeFactory;
    this.routeFactory = routeFactory;
    this.limits = SharedLimits.of(settings);
    this.maxWorkerCount =
        Math.min(
            settings.get(HttpSettings.MAX_THREADS), Runtime.getRuntime().availableProcessors());
    this.acceptQueue = new AcceptQueue<>(firstRuntime::getNanoTime, new ChannelStarter());
    this.startTask = new DeferredTask(firstRuntime, this::startChannels);
    addWorker(firstRuntime);
  }

  /** Blocks until the listener is bound, so the loop must not call it. */
  public void bind(Address address) throws IOException {

    firstRuntime.execute(
        () -> {
          try {
            bound.complete(
                firstRuntime.listenForChannels(
                    address, MAX_ACCEPTS_PER_ITERATION, this::acceptChannel));
          } catch (IOException e) {
            bound.completeExceptionally(e);
          }
        });
    try {
      bound.join();
    } catch (CompletionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage() + " (see http-port)", e);
    }
  }

  /** Any thread may call this. */
  public HttpMetrics.Totals getMetrics() {
    return HttpMetrics.sumMetrics(
        workers.stream().map(worker -> worker.metrics).toList(),
        limits.connections().getCount(),
        limits.streams().getCount());
  }

  /** Blocks during the {@link Drain}, which a server without recent clients need not announce. */
  public void drainConnections() {
    try {
      if (workers.stream().anyMatch(HttpWorker::hasRecentClients)) {
        drain.announceStop();
      }
      drain.closeConnections(
          bound.join(), () -> workers.stream().mapToInt(HttpWorker::getConnectionCount).sum());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void acceptChannel(Channel channel) {
    DescriptorShare.HTTP.addConnections(1);
    acceptQueue.addConnection(channel);
    startTask.request();
    updateAccepts();
  }

  private void startChannels() {
    if (acceptQueue.startConnections()) {
      firstRuntime.schedule(0, startTask::request);
    }
    updateAccepts();
  }

  private void updateAccepts() {
    boolean full = !acceptQueue.hasCapacity(limits.connections().getFreeCount());
    if (full != acceptsPaused) {
      acceptsPaused = full;
      bound.join().config().setAutoRead(!full);
    }
  }

  private final class ChannelStarter implements AcceptQueue.Handler<Channel> {
    @Override
    public void startConnection(Channel channel) {
      DescriptorShare.HTTP.addConnections(-1);
      assignChannel(channel);
    }

    @Override
    public boolean discardIfAbandoned(Channel channel) {
      boolean abandoned = NettyRuntime.isClosedByPeer(channel);
      if (abandoned) {
        DescriptorShare.HTTP.addConnections(-1);
        channel.unsafe().closeForcibly();
      }
      return abandoned;
    }
  }

  private void assignChannel(Channel channel) {
    if (limits.connections().isExhausted()) {
      channel.unsafe().closeForcibly();
      return;
    }
    HttpWorker worker =
        Collections.min(workers, Comparator.comparingInt(HttpWorker::getConnectionCount));
    if (worker.getConnectionCount() >= CONNECTIONS_PER_BUSY_WORKER
        && workers.size() < maxWorkerCount) {
      worker = addWorker(runtimeFactory.apply(workers.size() + 1));
    }
    worker.addChannel(channel, limits.connections().acquire());
  }

  private HttpWorker addWorker(NettyRuntime runtime) {
    MemoryQueue memoryQueue = new MemoryQueue(runtime, limits.budget());
    ServerWatches watches = new ServerWatches(runtime);
    Map<String, Route> routes = routeFactory.createRoutes(runtime, memoryQueue, watches);
    workers.add(new HttpWorker(runtime, settings, limits, memoryQueue, watches, drain, routes));
    return workers.getLast();
  }
}
