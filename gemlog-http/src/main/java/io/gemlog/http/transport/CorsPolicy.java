package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The allow-list of origins whose pages may use the API. */
record CorsPolicy(Set<String> origins) {
  private static final String ANY_ORIGIN = "*";
  private static final int PREFLIGHT_MAX_AGE_SECONDS = 3600;

  static Set<String> parseOrigins(String text) {
    Set<String> origins =
        Arrays.stream(text.toLowerCase(Locale.ROOT).split(",", -1))
            .map(String::strip)
            .filter(origin -> !origin.isEmpty())
            .collect(Collectors.toSet());
    for (String origin : origins) {
      checkArgument(
          origin.equals(ANY_ORIGIN) || origin.matches("[a-z][a-z0-9+.-]*://[^/*\\s]+"),
          "origin=%s is neither SCHEME://HOST[:PORT] nor *",
          origin);
    }
    return origins;
  }

  boolean isListed(String origin) {
    return origins.contains(origin) || origins.contains(ANY_ORIGIN);
  }

  /** Refuses a foreign page. A browser sends some writes without a preflight request. */
  void checkOrigin(Exchange exchange) {
    String origin = exchange.findHeader(HttpHeaderNames.ORIGIN);
    if (origin != null && !isListed(origin) && !origin.equals(exchange.getBaseUrl())) {
      throw new HttpError(
          HttpResponseStatus.FORBIDDEN,
          "origin-not-allowed",
          "origin=" + origin + " is not in cors-origins");
    }
  }

  /** The API uses no cookies, so wildcards are valid. They do not cover Authorization. */
  void addHeaders(Exchange exchange, ResponseHeaders headers) {
    if (origins.isEmpty()) {
      return;
    }
    headers.add(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
    String origin = exchange.findHeader(HttpHeaderNames.ORIGIN);
    if (origin != null && isListed(origin) && ResponseHeaders.isValidValue(origin)) {
      headers.add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
      headers.add(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    }
  }

  /** For an origin that is not listed, the missing Access-Control-Allow-Origin is the refusal. */
  void respondToPreflight(Exchange exchange) {
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, PUT, POST, DELETE");
    headers.add(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *");
    headers.add(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_MAX_AGE_SECONDS);
    exchange.respond(NO_CONTENT, headers);
  }
}
