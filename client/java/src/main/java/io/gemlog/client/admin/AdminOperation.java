package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.GetStatus;
import io.gemlog.protocol.message.AdminMessage.InspectLog;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.AdminMessage.StatusResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.security.ClientTls;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one call of an {@link AdminClient}, which stop when its future completes. Owned by
 * the loop.
 */
final class AdminOperation<T> {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * What the operations of one client share. Each adds the {@code controllers} that it discovers.
   */
  record Context(
      EventLoop loop,
      Network network,
      List<Address> seeds,
      String clusterId,
      Set<Address> controllers,
      Duration timeout,
      @Nullable ClientTls tls,
      Supplier<String> tokenSupplier) {
    Context withTimeout(Duration nextTimeout) {
      return new Context(
          loop, network, seeds, clusterId, controllers, nextTimeout, tls, tokenSupplier);
    }

    List<Address> getKnownNodes() {
      return Stream.concat(seeds.stream(), controllers.stream()).distinct().toList();
    }
  }

  final CompletableFuture<T> future = new CompletableFuture<>();

  private final Context context;
  private final EventLoop loop;
  private final Map<Address, String> waitReasons = new LinkedHashMap<>();
  private String progress = "";
  private boolean changeSent;

  /** The cluster of most nodes in the last discovery, or 0. Another one gets no request. */
  private long bootstrapId;

  AdminOperation(Context context) {
    this.context = context;
    this.loop = context.loop();
  }

  /** Passes on the highest view of the seeds and the controllers. */
  void fetchView(Consumer<ClusterView> next) {

    discoverControllers(
        () -> {
          List<Address> nodes = context.getKnownNodes();
          exchangeMessages(
              nodes,
              new FetchView(0, false),
              reply -> false,
              result -> {
                ClusterView view = new ClusterView();
                listOwnDeltas(result).forEach(view::applyDelta);
                if (view.getIndex() > 0) {
                  next.accept(view);
                } else if (!result.getReplies(AdminResult.class).isEmpty()) {
                  fail(result.getReplies(AdminResult.class).get(0).text(), false);
                } else {
                  retryStep(() -> fetchView(next));
                }
              });
        });
  }

  void callLeader(Message request, Consumer<Message> next) {
    discoverControllers(
        () ->
            exchangeMessages(
                context.controllers(),
                request,
                AdminOperation::isFinalReply,
                result -> {
                  Message reply =
                      result.replies().values().stream()
                          .filter(AdminOperation::isFinalReply)
                          .findFirst()
                          .orElse(null);
                  if (reply == null) {
                    retryStep(() -> callLeader(request, next));
                  } else if (reply instanceof AdminResult refusal
                      && refusal.outcome() == Outcome.REFUSED) {
                    fail(refusal.text(), false);
                  } else {
                    next.accept(reply);
                  }
                }));
  }

  /** Asks the seeds and the known controllers for the controllers that they know. */
  private void discoverControllers(Runnable next) {
    List<Address> nodes = context.getKnownNodes();
    Map<Long, Integer> countsByBootstrapId = new HashMap<>();
    bootstrapId = 0;
    exchangeMessages(
        nodes,
        new FetchView(Long.MAX_VALUE, false),
        reply ->
            reply instanceof ViewUpdate update
                && 2
                        * countsByBootstrapId.merge(
                            update.delta().metadata().bootstrapId(), 1, Integer::sum)
                    > nodes.size(),
        result -> {
          if (!selectCluster(result)) {
            fail(
                "the nodes at " + result.replies().keySet() + " belong to different clusters",
                false);
            return;
          }
          listOwnDeltas(result).forEach(delta -> context.controllers().addAll(delta.controllers()));
          // A minority's refusal is more likely their own fault, while the others restart.
          if (result.replies().isEmpty()
              && 2 * result.finalRefusals().size() > result.failures().size()) {
            fail(result.finalRefusals().get(0), false);
          } else if (context.controllers().isEmpty()) {
            retryStep(() -> discoverControllers(next));
          } else {
            next.run();
          }
        });
  }

  /** Selects the cluster with the most nodes, or returns false if two have as many. */
  private boolean selectCluster(Exchange.Result result) {
    Map<Long, Long> countsByBootstrapId =
        result.getReplies(ViewUpdate.class).stream()
            .map(update -> update.delta().metadata().bootstrapId())
            .filter(id -> id != 0)
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    if (countsByBootstrapId.isEmpty()) {
      return true;
    }
    var largest = Collections.max(countsByBootstrapId.entrySet(), Map.Entry.comparingByValue());
    bootstrapId = largest.getKey();
    return Collections.frequency(countsByBootstrapId.values(), largest.getValue()) == 1;
  }

  private Stream<ClusterDelta> listOwnDeltas(Exchange.Result result) {
    return result.getReplies(ViewUpdate.class).stream()
        .map(ViewUpdate::delta)
        .filter(
            delta -> {
              long id = delta.metadata().bootstrapId();
              return id == 0 || bootstrapId == 0 || id == bootstrapId;
            });
  }

  void exchangeMessages(
      Collection<Address> nodes,
      Message request,
      Predicate<Message> isFinal,
      Consumer<Exchange.Result> next) {
    Hello hello =
        new Hello(
            SessionMessage.PROTOCOL_VERSION,
            context.clusterId(),
            Role.CLIENT,
            loop.getRandom().nextLong(),
            0,
            loop.getClockMillis(),
            context.tokenSupplier().get());
    new Exchange(
            loop,
            this::isOutsideCluster,
            isFinal,
            () -> changeSent |= isChange(request),
            result -> {
              recordWaitReasons(result);
              if (!future.isDone()) {
                next.accept(result);
              }
            })
        .sendRequest(context.network(), context.tls(), nodes, hello, request);
  }

  /** The view of a copied cluster lists the original's servers, which the seeds do not. */
  private boolean isOutsideCluster(Address address, Hello hello) {
    return hello.findBootstrapMismatch(bootstrapId) != null
        || (hello.history() != null
            && hello.history().followsOtherControllers(context.controllers())
            && !context.seeds().contains(address.withPartition(0)));
  }

  private void recordWaitReasons(Exchange.Result result) {
    waitReasons.putAll(result.failures());
    result
        .replies()
        .forEach(
            (address, reply) -> {
              if (reply instanceof AdminResult answer) {
                waitReasons.put(address, answer.text());
              } else if (reply instanceof Refusal refusal) {
                waitReasons.put(address, refusal.message());
              } else if (reply instanceof ViewUpdate update && update.delta().index() == 0) {
                waitReasons.putIfAbsent(address, "has no view of the cluster yet");
              }
            });
  }

  void retryStep(Runnable step) {
    loop.schedule(RETRY_DELAY_NANOS, step);
  }

  /** Says what the operation waits for, in the message of its timeout. */
  void setProgress(String text) {
    progress = ": " + text;
    waitReasons.clear();
  }

  /** Makes a timeout report an unknown outcome. */
  void markChangeSent() {
    changeSent = true;
  }

  EventLoop getLoop() {
    return loop;
  }

  void expire() {
    StringBuilder text =
        new StringBuilder(
            "no result within timeout=" + context.timeout().toMillis() + "ms" + progress);
    waitReasons.forEach(
        (address, reason) -> text.append("\n  ").append(address).append(": ").append(reason));
    fail(text.toString(), true);
  }

  void fail(String reason, boolean timedOut) {

    future.completeExceptionally(new AdminException(reason, timedOut, timedOut && changeSent));
  }

  private static boolean isChange(Message request) {
    return request instanceof ChangeRules
        || (request instanceof AdminMessage
            && !(request instanceof GetStatus)
            && !(request instanceof InspectLog));
  }

  private static boolean isFinalReply(Message reply) {
    return reply instanceof StatusResult
        || reply instanceof TenantMessage
        || (reply instanceof AdminResult result && result.outcome() != Outcome.RETRY);
  }
}
