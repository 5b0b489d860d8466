package io.gemlog.http.operations;

import static io.netty.handler.codec.http.HttpResponseStatus.ACCEPTED;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.client.admin.AdminException;
import io.gemlog.client.admin.RuleChange;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.http.stream.WriteIds;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes for revocations, quotas, usage and prefix deletions. Any HTTP loop may call it. */
public final class TenantApi {
  /** Each request holds connections to the controllers. */
  private static final int MAX_PENDING_REQUESTS = 32;

  private static final Duration DELETION_WAIT = Duration.ofSeconds(10);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  private record ChangeResponse(String message, List<String> unconfirmedServers) {}

  private record RevocationTime(long issuedBefore) {}

  private record QuotaStatus(String version) {}

  private record DeletionStatus(boolean running, String version) {}

  private final TenantAdmin tenants;

  // Separate, so that the deletions of tenants cannot hold up a revocation.
  private final Semaphore administrationPermits = new Semaphore(MAX_PENDING_REQUESTS);
  private final Semaphore deletionPermits = new Semaphore(MAX_PENDING_REQUESTS);

  public TenantApi(TenantAdmin tenants) {
    this.tenants = tenants;
  }

  public Map<String, Route> createRoutes() {
    return Map.of(
        "/v1/revoke", this::revokeSubject,
        "/v1/quota", this::handleQuota,
        "/v1/usage", this::serveUsage,
        "/v1/deletion", this::handleDeletion);
  }

  private void revokeSubject(Exchange exchange) {
    checkRequest(exchange, "GET, POST", "subject", "issuedBefore");
    exchange.getAuthorization().checkAdministration();
    if (exchange.getMethod().name().equals("GET")) {
      runOperation(
          exchange,
          administrationPermits,
          tenants::getRevocationTime,
          time ->
              OperationsApi.respondWithValue(exchange, new RevocationTime(time.toEpochMilli())));
      return;
    }
    String subject = getParameter(exchange, "subject");
    Long millis = findNumber(exchange, "issuedBefore");
    // This server is not the issuer, so its own clock must not count.
    Supplier<CompletableFuture<Instant>> time =
        millis == null
            ? tenants::getRevocationTime
            : () -> CompletableFuture.completedFuture(Instant.ofEpochMilli(millis));
    runIfConnected(
        exchange,
        () ->
            runChange(
                exchange,
                () -> time.get().thenCompose(before -> tenants.revokeSubject(subject, before))));
  }

  /** A request that has waited in a paused server must not undo what its client did since. */
  private static void runIfConnected(Exchange exchange, Runnable change) {
    exchange.runAfterPendingInput(
        () -> {
          if (exchange.isConnected()) {
            change.run();
          }
        });
  }

  private void handleQuota(Exchange exchange) {
    if (!exchange.getMethod().name().equals("GET")) {
      changeQuota(exchange);
      return;
    }
    checkRequest(exchange, "GET", "prefix");
    exchange.getAuthorization().checkAdministration();
    String prefix = getParameter(exchange, "prefix");
    runOperation(
        exchange,
        administrationPermits,
        () -> tenants.getStatus(prefix),
        status ->
            OperationsApi.respondWithValue(
                exchange, new QuotaStatus(Long.toString(status.viewIndex()))));
  }

  private void changeQuota(Exchange exchange) {
    boolean removes = exchange.getMethod().name().equals("DELETE");
    if (removes) {
      checkRequest(exchange, "DELETE", "prefix", "version");
    } else {
      checkRequest(
          exchange,
          "GET, PUT, DELETE",
          "prefix",
          "version",
          "maxLogs",
          "maxBytes",
          "bytesPerSecond");
    }
    exchange.getAuthorization().checkAdministration();
    String prefix = getParameter(exchange, "prefix");
    QuotaLimits limits =
        new QuotaLimits(
            findNumber(exchange, "maxLogs"),
            findNumber(exchange, "maxBytes"),
            findNumber(exchange, "bytesPerSecond"));
    if (!removes && limits.limitsNothing()) {
      throw HttpError.ofInvalid("a quota needs maxLogs, maxBytes or bytesPerSecond");
    }
    Long version = findNumber(exchange, "version");
    runChange(exchange, () -> bindTenants(exchange).setQuota(prefix, limits, version));
  }

  private TenantAdmin bindTenants(Exchange exchange) {
    Long changeId = WriteIds.findChangeId(exchange);
    return changeId == null ? tenants : tenants.withChangeId(changeId);
  }

  private void runChange(Exchange exchange, Supplier<CompletableFuture<RuleChange>> change) {
    runOperation(
        exchange,
        administrationPermits,
        change,
        result ->
            OperationsApi.respondWithValue(
                exchange,
                new ChangeResponse(
                    result.text(),
                    result.unconfirmedServerIds().stream().map(ServerInfo::formatId).toList())));
  }

  private void serveUsage(Exchange exchange) {
    checkRequest(exchange, "GET", "prefix");
    exchange.getAuthorization().checkAdministration();
    String prefix = getParameter(exchange, "prefix");
    runOperation(
        exchange,
        administrationPermits,
        () -> tenants.getUsage(prefix),
        usage -> OperationsApi.respondWithValue(exchange, usage));
  }

  private void handleDeletion(Exchange exchange) {
    checkRequest(exchange, "GET, POST", "prefix", "version");
    String prefix = getParameter(exchange, "prefix");
    exchange.getAuthorization().checkPrefix(Operation.MANAGE, prefix);
    if (exchange.getMethod().name().equals("GET")) {
      runOperation(
          exchange,
          deletionPermits,
          () -> tenants.getStatus(prefix),
          status ->
              OperationsApi.respondWithValue(
                  exchange,
                  new DeletionStatus(
                      status.deletionId() != null, Long.toString(status.viewIndex()))));
      return;
    }
    Long version = findNumber(exchange, "version");
    runIfConnected(exchange, () -> startDeletion(exchange, prefix, version));
  }

  private void startDeletion(Exchange exchange, String prefix, @Nullable Long version) {
    runOperation(
        exchange,
        deletionPermits,
        () ->
            bindTenants(exchange)
                .startDeletion(prefix, version)
                .thenCompose(
                    reply ->
                        reply.applied()
                            ? awaitDeletion(exchange, prefix, reply.viewIndex())
                            : CompletableFuture.completedFuture(PRECONDITION_FAILED)),
        status -> {
          if (status.equals(PRECONDITION_FAILED)) {
            throw new HttpError(
                status,
                "version-changed",
                "the prefix may have been deleted since version=" + version);
          }
          exchange.respond(status, exchange.createHeaders());
        });
  }

  private CompletableFuture<HttpResponseStatus> awaitDeletion(
      Exchange exchange, String prefix, long viewIndex) {
    CompletableFuture<HttpResponseStatus> status =
        tenants
            .awaitDeletion(prefix, viewIndex, DELETION_WAIT)
            .handle((_, failure) -> failure == null ? NO_CONTENT : ACCEPTED);
    scheduleProgressReport(exchange, status);
    return status;
  }

  /** The client of a WebSocket would otherwise leave this server after 750 ms. */
  private static void scheduleProgressReport(Exchange exchange, CompletableFuture<?> result) {
    if (exchange.isOnWebSocket() && !result.isDone()) {
      var _ =
          exchange.schedule(
              PROGRESS_INTERVAL.toNanos(),
              () -> {
                exchange.reportProgress();
                scheduleProgressReport(exchange, result);
              });
    }
  }

  private static <T> void runOperation(
      Exchange exchange,
      Semaphore permits,
      Supplier<CompletableFuture<T>> operation,
      Consumer<T> responder) {
    exchange.discardBody();
    if (!permits.tryAcquire()) {
      throw HttpError.ofOverloaded(
          "pending requests of this kind exceed the limit of " + MAX_PENDING_REQUESTS);
    }
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(operation)
            .thenCompose(Supplier::get)
            .whenComplete((_, _) -> permits.release());
    exchange.await(result, responder, failure -> exchange.fail(translateFailure(failure)));
  }

  private static Throwable translateFailure(Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case AdminException refusal when refusal.isOutcomeUnknown() && !refusal.isTimeout() ->
          new HttpError(HttpResponseStatus.CONFLICT, "stale-write-id", message)
              .withUnknownOutcome();
      case AdminException refusal when refusal.isOutcomeUnknown() ->
          HttpError.ofUnknownOutcome(message);
      case AdminException refusal when refusal.isTimeout() -> HttpError.ofUnavailable(message);
      case ConcurrentModificationException _ ->
          new HttpError(PRECONDITION_FAILED, "version-changed", message);
      case AdminException _, IllegalArgumentException _ -> HttpError.ofInvalid(message);
      default -> failure;
    };
  }

  /** An unknown parameter is refused, since a misspelled limit would otherwise be removed. */
  private static void checkRequest(Exchange exchange, String methods, String... parameterNames) {
    if (!List.of(methods.split(", ", -1)).contains(exchange.getMethod().name())) {
      throw HttpError.ofMethod(exchange.getMethod(), methods);
    }
    for (String name : exchange.getParameterNames()) {
      if (!List.of(parameterNames).contains(name)) {
        throw HttpError.ofInvalid(
            "parameter=%s is not one of %s".formatted(name, List.of(parameterNames)));
      }
    }
  }

  private static String getParameter(Exchange exchange, String name) {
    String value = exchange.findParameter(name);
    if (value == null) {
      throw HttpError.ofInvalid("parameter " + name + " is required");
    }
    return value;
  }

  private static @Nullable Long findNumber(Exchange exchange, String name) {
    String text = exchange.findParameter(name);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw HttpError.ofInvalid(
          "%s=\"%s\" is not a number of 1 to 18 digits".formatted(name, text));
    }
    return text == null ? null : Long.valueOf(text);
  }
}
