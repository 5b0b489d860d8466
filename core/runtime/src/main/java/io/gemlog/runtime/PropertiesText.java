package io.gemlog.runtime;

import java.io.IOException;
import java.io.StringReader;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses properties files that people edit. */
public final class PropertiesText {
  private PropertiesText() {}

  /**
   * Ignores a byte order mark, and accepts the no-break spaces of text from a web page.
   *
   * @throws IllegalArgumentException if a key has two different values
   */
  public static Map<String, String> parseValues(String text) throws IOException {
    Map<String, String> values = new TreeMap<>();
    Properties parser =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            String stripped = value.toString().strip();
            String earlier = values.put(key.toString(), stripped);
            if (earlier != null && !earlier.equals(stripped)) {
              throw new IllegalArgumentException(
                  "key %s is set twice, to \"%s\" and \"%s\": remove one line"
                      .formatted(key, earlier, stripped));
            }
            return earlier;
          }
        };
    parser.load(new StringReader(TextFiles.normalizeSpaces(text)));
    return values;
  }
}
