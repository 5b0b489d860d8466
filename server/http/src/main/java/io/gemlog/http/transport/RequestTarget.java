package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The path and the query of a request. Each is decoded at its first use, which throws {@link
 * HttpError} unless it is percent-encoded UTF-8.
 */
final class RequestTarget {
  private final String rawPath;
  private final String rawQuery;
  private @Nullable String path;
  private @Nullable Map<String, List<String>> rawValuesByName;

  RequestTarget(String target) {
    int queryIndex = target.indexOf('?');
    this.rawPath = queryIndex < 0 ? target : target.substring(0, queryIndex);
    this.rawQuery = queryIndex < 0 ? "" : target.substring(queryIndex + 1);
  }

  /** Returns the memory of the target, of its parts and of their decoded forms. */
  int estimateBytes() {
    int bytes = 3 * (rawPath.length() + rawQuery.length());
    for (int index = rawQuery.indexOf('&'); index >= 0; index = rawQuery.indexOf('&', index + 1)) {
      bytes += HeadBudget.FIELD_OVERHEAD_BYTES;
    }
    return bytes;
  }

  /** Frees memory while a response streams. A later use decodes them again. */
  void discardDecodedForms() {
    path = null;
    rawValuesByName = null;
  }

  String getRawPath() {
    return rawPath;
  }

  String getPath() {
    if (path == null) {
      path = decodeText("path", rawPath);
    }
    return path;
  }

  Set<String> getParameterNames() {
    return getRawValuesByName().keySet();
  }

  @Nullable String findParameter(String name) {
    List<String> values = getRawValuesByName().get(name);
    if (values != null && values.size() > 1) {
      throw HttpError.ofInvalid("parameter " + name + " is given " + values.size() + " times");
    }
    return values == null ? null : decodeText(name, values.getFirst());
  }

  String replaceParameter(String replacedName, String value) {
    QueryStringEncoder query = new QueryStringEncoder("");
    getRawValuesByName()
        .forEach(
            (name, values) ->
                values.forEach(
                    raw ->
                        query.addParam(
                            name, name.equals(replacedName) ? value : decodeText(name, raw))));
    return query.toString();
  }

  private Map<String, List<String>> getRawValuesByName() {
    if (rawValuesByName == null) {
      rawValuesByName = rawQuery.isEmpty() ? Map.of() : splitQuery(rawQuery.replace('+', ' '));
    }
    return rawValuesByName;
  }

  private static Map<String, List<String>> splitQuery(String query) {
    Map<String, List<String>> valuesByName = new LinkedHashMap<>();
    for (String parameter : query.split("&", -1)) {
      String[] fields = parameter.split("=", 2);
      valuesByName
          .computeIfAbsent(decodeText("parameter", fields[0]), _ -> new ArrayList<>(1))
          .add(fields.length == 2 ? fields[1] : "");
    }
    return valuesByName;
  }

  private static String decodeText(String parameter, String encoded) {
    boolean isAscii = ByteBufUtil.utf8Bytes(encoded) == encoded.length();
    String text =
        encoded.indexOf('%') < 0 ? encoded : PercentEncoding.tryDecode(encoded.getBytes(US_ASCII));
    if (!isAscii || text == null || encoded.indexOf('#') >= 0) {
      throw HttpError.ofInvalid(parameter + "=" + encoded + " is not percent-encoded UTF-8");
    }
    return text;
  }
}
