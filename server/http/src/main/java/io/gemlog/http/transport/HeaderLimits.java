package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_URI_TOO_LONG;

/** The limits on the headers of a request, which are the same in both protocol versions. */
final class HeaderLimits {
  /** Limits the request line in HTTP/1.1, and the path with its query in HTTP/2. */
  static final int MAX_LINE_BYTES = 4 << 10;

  static final int MAX_HEADER_BYTES = 8 << 10;

  /** A decoded header takes far more memory than its bytes. */
  static final int MAX_HEADER_COUNT = 100;

  private HeaderLimits() {}

  static HttpError createLineRefusal() {
    return new HttpError(
        REQUEST_URI_TOO_LONG,
        "too-large",
        "request line bytes exceed the limit of " + MAX_LINE_BYTES);
  }

  static HttpError createHeaderRefusal() {
    return new HttpError(
        REQUEST_HEADER_FIELDS_TOO_LARGE,
        "too-large",
        "the headers exceed the limit of %d bytes or of %d fields"
            .formatted(MAX_HEADER_BYTES, MAX_HEADER_COUNT));
  }
}
