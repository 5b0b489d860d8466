package io.gemlog.http.stream.format;

import java.text.ParseException;
import java.util.BitSet;

/**
 * Finds the bounds of JSON values (RFC 8259) in UTF-8, whose validity it does not check. It decodes
 * and retains no token, so its result depends on the input alone, and it needs one bit per byte at
 * any nesting. Jackson's byte parser has neither property: see journal/N11-json-symbol-table.md.
 */
final class JsonScanner {
  private static final int END = -1;
  private static final int UNICODE_ESCAPE_DIGITS = 4;

  private final byte[] json;
  private final int maxDepth;

  /** Has the bit of each open level that is an object rather than an array. */
  private final BitSet objectLevels = new BitSet();

  private int depth;
  private int index;

  JsonScanner(byte[] json, int maxDepth) {
    this.json = json;
    this.maxDepth = maxDepth;
    // Without this bit above every level, each clearing would search for the highest one.
    objectLevels.set(Math.min(maxDepth, json.length));
  }

  int getIndex() {
    return index;
  }

  /** Returns the index of the next token. */
  int skipWhitespace() {
    while (skipAnyOf(" \n\r\t")) {}
    return index;
  }

  /** Skips whitespace, and then {@code token} if it is next. */
  boolean skipToken(char token) {
    skipWhitespace();
    return skipByte(token);
  }

  void expectToken(char token) throws ParseException {
    if (!skipToken(token)) {
      throw createError("'" + token + "'");
    }
  }

  void expectEnd() throws ParseException {
    if (skipWhitespace() < json.length) {
      throw createError("the end after the first value");
    }
  }

  /** Moves to the byte after the next value. */
  void skipValue() throws ParseException {
    do {
      if (!startValue()) {
        while (depth > 0 && !skipToken(',')) {
          expectToken(objectLevels.get(--depth) ? '}' : ']');
        }
      }
      if (depth > 0 && objectLevels.get(depth - 1)) {
        expectToken('"');
        finishString();
        expectToken(':');
      }
    } while (depth > 0);
  }

  /** Opens a container that has an element and returns true, or skips any other value. */
  private boolean startValue() throws ParseException {
    skipWhitespace();
    return switch (peekByte()) {
      case '{' -> startContainer('}');
      case '[' -> startContainer(']');
      default -> {
        skipScalar();
        yield false;
      }
    };
  }

  private boolean startContainer(char endToken) throws ParseException {
    if (depth == maxDepth) {
      throw createError("at most " + maxDepth + " levels of nesting");
    }
    index++;
    if (skipToken(endToken)) {
      return false;
    }
    objectLevels.set(depth++, endToken == '}');
    return true;
  }

  private void skipScalar() throws ParseException {
    switch (peekByte()) {
      case '"' -> {
        index++;
        finishString();
      }
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    }
  }

  private void skipLiteral(String literal) throws ParseException {
    for (int offset = 0; offset < literal.length(); offset++) {
      if (!skipByte(literal.charAt(offset))) {
        throw createError(literal);
      }
    }
  }

  private void finishString() throws ParseException {
    while (!skipByte('"')) {
      if (peekByte() < ' ') {
        throw createError("'\"' or a character that is not a control character");
      }
      if (json[index++] == '\\') {
        finishEscape();
      }
    }
  }

  private void finishEscape() throws ParseException {
    if (skipByte('u')) {
      for (int count = 0; count < UNICODE_ESCAPE_DIGITS; count++) {
        if (!skipAnyOf("0123456789abcdefABCDEF")) {
          throw createError("a hexadecimal digit");
        }
      }
    } else if (!skipAnyOf("\"\\/bfnrt")) {
      throw createError("an escape character");
    }
  }

  private void skipNumber() throws ParseException {
    boolean negative = skipByte('-');
    if (!skipByte('0')) {
      skipDigits(negative ? "a digit" : "a value");
    }
    if (skipByte('.')) {
      skipDigits("a digit");
    }
    if (skipAnyOf("eE")) {
      skipAnyOf("+-");
      skipDigits("a digit");
    }
  }

  private void skipDigits(String expected) throws ParseException {
    int startIndex = index;
    while (peekByte() >= '0' && peekByte() <= '9') {
      index++;
    }
    if (index == startIndex) {
      throw createError(expected);
    }
  }

  private boolean skipAnyOf(String characters) {
    boolean found = characters.indexOf(peekByte()) >= 0;
    index += found ? 1 : 0;
    return found;
  }

  private boolean skipByte(char expected) {
    boolean found = peekByte() == expected;
    index += found ? 1 : 0;
    return found;
  }

  private int peekByte() {
    return index < json.length ? Byte.toUnsignedInt(json[index]) : END;
  }

  private ParseException createError(String expected) {
    return new ParseException("expected " + expected + " at byte offset=" + index, index);
  }
}
