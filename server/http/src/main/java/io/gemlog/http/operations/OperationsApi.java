package io.gemlog.http.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.client.admin.ShardReport;
import io.gemlog.http.transport.Drain;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpMetrics;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Health checks, metrics and the dashboard. Any HTTP event loop may call it. */
public final class OperationsApi {
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String PAGE_POLICY = "default-src 'self'; frame-ancestors 'none'";
  private static final List<String> SCRIPTS =
      List.of("dashboard.js", "dashboard-dom.js", "dashboard-plots.js", "dashboard-tables.js");

  /** Loaded on first use, since most servers never serve the dashboard. */
  private static final class Mapper {
    static final ObjectMapper INSTANCE = new ObjectMapper();
  }

  private final AdminClient admin;
  private final Supplier<CompletableFuture<Measurements>> measurements;
  private final Supplier<HttpMetrics.Totals> httpMetrics;
  private final Supplier<CompletableFuture<Boolean>> readiness;
  private final Drain drain;

  /** Concurrent requests share one report, since each asks every server. */
  private final Map<Boolean, CompletableFuture<ClusterReport>> reportsByLeaderless =
      new HashMap<>();

  /** {@code readiness} passes through the server's event loop, so a blocked loop fails a check. */
  public OperationsApi(
      AdminClient admin,
      Supplier<CompletableFuture<Measurements>> measurements,
      Supplier<HttpMetrics.Totals> httpMetrics,
      Supplier<CompletableFuture<Boolean>> readiness,
      Drain drain) {
    this.admin = admin;
    this.measurements = measurements;
    this.httpMetrics = httpMetrics;
    this.readiness = readiness;
    this.drain = drain;
  }

  public Map<String, Route> createRoutes() throws IOException {
    Map<String, Route> routes = new TreeMap<>();
    routes.put(
        "/health", exchange -> exchange.await(readiness.get(), _ -> respondWithOk(exchange)));
    routes.put("/ready", this::serveReadiness);
    routes.put("/metrics", this::serveMetrics);
    routes.put("/status", this::serveStatus);
    routes.put("/describe", this::serveDescription);
    routes.put("/diagnose", this::serveDiagnosis);
    routes.put("/", OperationsApi::redirectToDashboard);
    routes.put("/dashboard", createResourceRoute("dashboard.html", "text/html; charset=utf-8"));
    routes.put("/dashboard.css", createResourceRoute("dashboard.css", "text/css"));
    for (String script : SCRIPTS) {
      routes.put("/" + script, createResourceRoute(script, "text/javascript"));
    }
    routes.replaceAll((_, route) -> restrictToGet(route));
    return routes;
  }

  private static Route restrictToGet(Route route) {
    return exchange -> {
      HttpMethod method = exchange.getMethod();
      if (!method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD)) {
        throw HttpError.ofMethod(method, "GET, HEAD");
      }
      route.handleRequest(exchange);
    };
  }

  private void serveReadiness(Exchange exchange) {
    if (drain.hasStarted()) {
      throw createUnavailable("the server is stopping");
    }
    exchange.await(
        readiness.get(),
        ready -> {
          if (!ready) {
            throw createUnavailable(
                "the server has not yet rejoined its shards, or reaches no peer");
          }
          respondWithOk(exchange);
        });
  }

  private static void respondWithOk(Exchange exchange) {
    respond(exchange, TEXT, "ok\n".getBytes(UTF_8));
  }

  private void serveMetrics(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    exchange.await(
        measurements.get().thenApplyAsync(result -> result.encodeMetrics(httpMetrics.get())),
        text -> respond(exchange, MetricsPage.CONTENT_TYPE, text));
  }

  private void serveStatus(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    respondWithJson(exchange, fetchReport(exchange.hasParameter("leaderless", "true")));
  }

  private void serveDiagnosis(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    respondWithJson(exchange, admin.diagnoseLog(parseLogParameter(exchange)));
  }

  private void serveDescription(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    LogName log = parseLogParameter(exchange);
    respondWithJson(exchange, admin.getView().thenApply(view -> describeLog(view, log)));
  }

  private static LogName parseLogParameter(Exchange exchange) {
    try {
      return LogName.of(Objects.requireNonNullElse(exchange.findParameter("log"), ""));
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalid("parameter log is invalid: " + e.getMessage());
    }
  }

  private static ShardReport describeLog(ClusterView view, LogName log) {
    if (view.getShardCount() == 0) {
      throw createUnavailable("the cluster has no shards yet");
    }
    return ShardReport.of(view.getShard(log));
  }

  /** The location is relative, so that it is valid behind a proxy with a path prefix. */
  private static void redirectToDashboard(Exchange exchange) {
    exchange.respond(
        HttpResponseStatus.FOUND,
        exchange.createHeaders().add(HttpHeaderNames.LOCATION, "dashboard"));
  }

  private static void respondWithJson(Exchange exchange, CompletableFuture<?> future) {
    exchange.await(
        future,
        result -> respondWithValue(exchange, result),
        failure ->
            exchange.fail(
                createUnavailable(
                    String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage()))));
  }

  static void respondWithValue(Exchange exchange, Object value) {
    respond(
        exchange,
        "application/json",
        Json.encodeValue(generator -> Mapper.INSTANCE.writeValue(generator, value)));
  }

  private synchronized CompletableFuture<ClusterReport> fetchReport(boolean leaderless) {
    CompletableFuture<ClusterReport> report = reportsByLeaderless.get(leaderless);
    if (report == null || report.isDone()) {
      report = leaderless ? admin.getLeaderlessReport() : admin.getReport();
      reportsByLeaderless.put(leaderless, report);
    }
    return report;
  }

  private static HttpError createUnavailable(String message) {
    return new HttpError(HttpResponseStatus.SERVICE_UNAVAILABLE, "unavailable", message);
  }

  private static Route createResourceRoute(String name, String contentType) throws IOException {
    try (InputStream input = requireNonNull(OperationsApi.class.getResourceAsStream(name))) {
      byte[] content = input.readAllBytes();
      return exchange -> respond(exchange, contentType, content);
    }
  }

  private static void respond(Exchange exchange, String contentType, byte[] content) {
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    headers.replace(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY);
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    exchange.respond(HttpResponseStatus.OK, headers, content);
  }
}
