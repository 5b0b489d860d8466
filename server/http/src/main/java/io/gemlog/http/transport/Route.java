package io.gemlog.http.transport;

/** Answers the requests for one path, or for the paths under one prefix. */
@FunctionalInterface
public interface Route {
  /**
   * Responds, now or from {@link Exchange#await}, or throws {@link HttpError}. It runs on the HTTP
   * event loop and must not block.
   */
  void handleRequest(Exchange exchange);
}
