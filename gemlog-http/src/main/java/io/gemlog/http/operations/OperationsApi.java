package io.gemlog.http.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Health checks, metrics and the dashboard. Any HTTP event loop may call it. */
public final class OperationsApi {
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String PAGE_POLICY = "default-src 'self'; frame-ancestors 'none'";

  /** Loaded on first use, since most servers never serve the dashboard. */
  private static final class Mapper {
    static final ObjectMapper INSTANCE = new ObjectMapper();
  }

  private final AdminClient admin;
  private final Supplier<CompletableFuture<Measurements>> measurements;

  /** Concurrent requests share one report, since each asks every server. */
  private @Nullable CompletableFuture<ClusterReport> report;

  /**
   * {@code measurements} passes through the server's event loop, so a blocked loop fails a check.
   */
  public OperationsApi(AdminClient admin, Supplier<CompletableFuture<Measurements>> measurements) {
    this.admin = admin;
    this.measurements = measurements;
  }

  public Map<String, Route> createRoutes() throws IOException {
    Map<String, Route> routes = new TreeMap<>();
    routes.put("/health", exchange -> serveCheck(exchange, _ -> true));
    routes.put(
        "/ready", exchange -> serveCheck(exchange, server -> server.getValue(Metric.READY) == 1));
    routes.put("/metrics", this::serveMetrics);
    routes.put("/status", this::serveStatus);
    routes.put("/dashboard", createResourceRoute("dashboard.html", "text/html; charset=utf-8"));
    routes.put("/dashboard.css", createResourceRoute("dashboard.css", "text/css"));
    routes.put("/dashboard.js", createResourceRoute("dashboard.js", "text/javascript"));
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

  private void serveCheck(Exchange exchange, Predicate<ServerStatistics> condition) {
    exchange.await(
        measurements.get(),
        result -> {
          if (!condition.test(result.statistics())) {
            throw createUnavailable("the server has no incarnation yet, or is stopping");
          }
          respond(exchange, TEXT, "ok\n".getBytes(UTF_8));
        });
  }

  private void serveMetrics(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    exchange.await(
        measurements.get(),
        result ->
            respond(
                exchange, TEXT + "; version=0.0.4", result.formatForPrometheus().getBytes(UTF_8)));
  }

  private void serveStatus(Exchange exchange) {
    exchange.getAuthorization().checkAdministration();
    exchange.await(
        fetchReport(),
        result ->
            respond(
                exchange,
                "application/json",
                Json.encodeValue(generator -> Mapper.INSTANCE.writeValue(generator, result))),
        failure ->
            exchange.fail(
                createUnavailable(
                    String.valueOf(
                        Objects.requireNonNullElse(failure.getCause(), failure).getMessage()))));
  }

  private synchronized CompletableFuture<ClusterReport> fetchReport() {
    if (report == null || report.isDone()) {
      report = admin.getReport();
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
