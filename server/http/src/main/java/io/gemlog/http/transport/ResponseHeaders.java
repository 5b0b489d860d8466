package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.util.AsciiString;
import java.util.Arrays;

/**
 * The header fields of a response, in order. A name is in lower case, as HTTP/2 requires. A
 * response has few fields and writes each once, so this is a list rather than Netty's hash table.
 */
public final class ResponseHeaders {
  private static final int INITIAL_FIELD_COUNT = 8;

  /** Names at even indexes, each followed by its value. */
  private CharSequence[] namesAndValues = new CharSequence[2 * INITIAL_FIELD_COUNT];

  private int fieldCount;

  ResponseHeaders() {}

  static boolean isValidValue(String value) {
    return HttpHeaderValidationUtil.validateValidHeaderValue(value) < 0;
  }

  /** Adds a constant, which HTTP/2 compresses to an index from its second use. */
  public ResponseHeaders add(AsciiString name, AsciiString value) {
    return addField(name, value);
  }

  public ResponseHeaders add(AsciiString name, String value) {
    if (!isValidValue(value)) {
      throw HttpError.ofInvalid("the value of header=" + name + " has a prohibited character");
    }
    return addField(name, value);
  }

  public ResponseHeaders add(AsciiString name, long value) {
    return addField(name, Long.toString(value));
  }

  /** Replaces the value of a field that is present. */
  public void replace(AsciiString name, String value) {
    int index = 0;
    while (index < fieldCount && !getName(index).equals(name)) {
      index++;
    }
    checkArgument(index < fieldCount, "header=%s is absent", name);
    namesAndValues[2 * index + 1] = value;
  }

  void addAll(ResponseHeaders other) {
    for (int index = 0; index < other.fieldCount; index++) {
      addField(other.getName(index), other.getValue(index));
    }
  }

  int getFieldCount() {
    return fieldCount;
  }

  AsciiString getName(int index) {
    return (AsciiString) namesAndValues[2 * index];
  }

  CharSequence getValue(int index) {
    return namesAndValues[2 * index + 1];
  }

  private ResponseHeaders addField(AsciiString name, CharSequence value) {
    if (2 * fieldCount == namesAndValues.length) {
      namesAndValues = Arrays.copyOf(namesAndValues, 2 * namesAndValues.length);
    }
    namesAndValues[2 * fieldCount] = name;
    namesAndValues[2 * fieldCount + 1] = value;
    fieldCount++;
    return this;
  }
}
