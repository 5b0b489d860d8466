package io.gemlog.http.stream.format;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The content type of a log. A log without the properties, such as one that the Java client
 * created, is application/octet-stream.
 *
 * @param mediaType the type in lower case, which is all that appends must match
 * @param parameters the rest, from its semicolon, or the empty string
 */
public record ContentType(String mediaType, String parameters) {
  public static final ContentType DEFAULT = new ContentType("application/octet-stream", "");
  public static final String MEDIA_TYPE_PROPERTY = PropertySummary.MEDIA_TYPE;
  private static final String PARAMETERS_PROPERTY = PropertySummary.MEDIA_TYPE_PARAMETERS;
  private static final int MAX_LENGTH = 256;
  private static final Pattern SYNTAX = Pattern.compile("[\\w!#$&^.+-]+/[\\w!#$&^.+-]+(;[ -~]*)?");

  private static final Pattern OTHER_CHARSET =
      Pattern.compile("; *charset=(?!\"?(utf-?8|us-ascii)\\b)", Pattern.CASE_INSENSITIVE);

  public static ContentType parse(String header) {
    int semicolon = header.indexOf(';');
    int end = semicolon < 0 ? header.length() : semicolon;
    return new ContentType(
        header.substring(0, end).strip().toLowerCase(Locale.ROOT), header.substring(end));
  }

  /** Returns the stored type, or the default if a Java client stored an invalid one. */
  public static ContentType of(LogState state) {
    LogProperties properties = state.properties();
    ContentType type =
        new ContentType(
            properties.getValue(MEDIA_TYPE_PROPERTY), properties.getValue(PARAMETERS_PROPERTY));
    return type.isValid() ? type : DEFAULT;
  }

  public boolean isValid() {
    String text = toString();
    return text.length() <= MAX_LENGTH && SYNTAX.matcher(text).matches();
  }

  public boolean isJson() {
    return mediaType.equals("application/json");
  }

  /** Returns whether the content is text in UTF-8, the only charset of server-sent events. */
  boolean isText() {
    return isJson() || (mediaType.startsWith("text/") && !OTHER_CHARSET.matcher(parameters).find());
  }

  /** Returns the value of {@link #MEDIA_TYPE_PROPERTY} in a log of this type. */
  public String getStoredMediaType() {
    return mediaType.equals(DEFAULT.mediaType) ? "" : mediaType;
  }

  public void addProperties(Map<String, String> properties) {
    properties.put(MEDIA_TYPE_PROPERTY, getStoredMediaType());
    properties.put(PARAMETERS_PROPERTY, parameters);
  }

  /** Returns the entries of a request body: the messages of a JSON body, or else the whole body. */
  List<byte[]> splitBody(byte[] body) {
    return body.length == 0
        ? List.of()
        : isJson() ? JsonMessages.splitMessages(body) : List.of(body);
  }

  @Override
  public String toString() {
    return mediaType + parameters;
  }
}
