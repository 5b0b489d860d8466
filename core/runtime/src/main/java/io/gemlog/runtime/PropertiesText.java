package io.gemlog.runtime;

import java.io.IOException;
import java.io.StringReader;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Parses properties files that people edit. */
public final class PropertiesText {
  private PropertiesText() {}

  /** Ignores a byte order mark, and accepts the no-break spaces of text from a web page. */
  public static Map<String, String> parseValues(String text) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(TextFiles.normalizeSpaces(text)));
    Map<String, String> values = new TreeMap<>();
    properties.forEach((key, value) -> values.put(key.toString(), value.toString().strip()));
    return values;
  }
}
