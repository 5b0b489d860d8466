package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Set;

/** The allow-list of origins whose pages may use the API. */
record CorsPolicy(Set<String> origins) {
  private static final String ANY_ORIGIN = "*";
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");
  private static final int PREFLIGHT_MAX_AGE_SECONDS = 3600;

  static Set<String> parseOrigins(String text) {
    Set<String> origins = HttpSettings.splitList(text);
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
    if (origin != null && !isListed(origin) && !isOwnOrigin(exchange, origin)) {
      throw new HttpError(
          HttpResponseStatus.FORBIDDEN,
          "origin-not-allowed",
          "origin=" + origin + " is not in cors-origins");
    }
  }

  /**
   * A proxy may terminate TLS, and may replace the authority. The browser's own verdict, which a
   * page cannot set, covers the second case.
   */
  private static boolean isOwnOrigin(Exchange exchange, String origin) {
    return origin.equals(exchange.getBaseUrl())
        || origin.equals("https://" + exchange.findAuthority())
        || "same-origin".equals(exchange.findHeader(FETCH_SITE));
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
