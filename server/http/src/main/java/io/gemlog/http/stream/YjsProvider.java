package io.gemlog.http.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.http.transport.PercentEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the producer ids and the request bodies of the stock Yjs provider. */
final class YjsProvider {
  /** A URL parser ends the path at the first question mark or number sign of the document id. */
  private static final Pattern PRODUCER_ID =
      Pattern.compile("([^?#]*)(?:[?#].*)?-[0-9]+", Pattern.DOTALL);

  private static final int MAX_LENGTH_PREFIX_BITS = 28;

  /** An update has at least the number of its authors and the size of its delete set. */
  private static final int MIN_UPDATE_BYTES = 2;

  private YjsProvider() {}

  /**
   * The provider writes to BASE/docs/DOCUMENT as the producer DOCUMENT-CLIENT_NUMBER. The header
   * has the document id verbatim, whereas the path has been normalized and percent-decoded.
   */
  static boolean isProducerOf(String producerId, String log) {
    Matcher matcher = PRODUCER_ID.matcher(producerId);
    String document =
        matcher.matches() ? PercentEncoding.tryDecode(matcher.group(1).getBytes(UTF_8)) : null;
    return document != null && normalizePath(log).endsWith(normalizePath("docs/" + document));
  }

  /** Removes what URL parsers, header parsers and proxies may remove. */
  private static String normalizePath(String path) {
    List<String> segments = new ArrayList<>();
    for (String segment : path.replace("\t", "").split("[/\\\\]", -1)) {
      if (segment.equals("..") && !segments.isEmpty()) {
        segments.removeLast();
      } else if (!segment.isBlank() && !segment.equals(".")) {
        segments.add(segment.strip());
      }
    }
    return "/" + String.join("/", segments);
  }

  /** Returns whether {@code body} is one or more updates, each after its variable-length size. */
  static boolean isUpdateBatch(byte[] body) {
    int index = 0;
    do {
      int updateBytes = 0;
      int shift = 0;
      do {
        if (index == body.length || shift == MAX_LENGTH_PREFIX_BITS) {
          return false;
        }
        updateBytes |= (body[index] & 0x7f) << shift;
        shift += 7;
      } while (body[index++] < 0);
      if (updateBytes < MIN_UPDATE_BYTES) {
        return false;
      }
      index += updateBytes;
    } while (index < body.length);
    return index == body.length;
  }
}
