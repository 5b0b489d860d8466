package io.gemlog.check.workload;

import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;

/** A response in either version of HTTP. */
record HttpAnswer<T>(int statusCode, HttpHeaders headers, T body) {
  static <T> HttpAnswer<T> of(HttpResponse<T> response) {
    return new HttpAnswer<>(response.statusCode(), response.headers(), response.body());
  }
}
