package io.gemlog.runtime;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values given for a node's settings, by setting name. */
public record Settings(Map<String, String> values) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  /** Returns the value or the default, or throws {@link IllegalArgumentException}. */
  public <T> T get(Setting<T> setting) {
    String text = findText(setting);
    if (text == null) {
      throw new IllegalArgumentException("setting " + setting.name() + " is required");
    }
    String value = isAutomatic(setting) ? setting.automaticValue().apply(this) : text.strip();
    try {
      return setting.parser().apply(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "setting %s=\"%s\" is invalid: %s".formatted(setting.name(), text, e.getMessage()), e);
    }
  }

  /** Returns whether the value derives from other settings. */
  public boolean isAutomatic(Setting<?> setting) {
    String text = findText(setting);
    return text != null && text.strip().equals(Setting.AUTOMATIC);
  }

  private @Nullable String findText(Setting<?> setting) {
    return values.containsKey(setting.name()) ? values.get(setting.name()) : setting.defaultValue();
  }

  /** Returns a copy in which {@code setting} has the text of {@code value}. */
  public Settings with(Setting<?> setting, Object value) {
    Map<String, String> updated = new TreeMap<>(values);
    updated.put(setting.name(), value.toString());
    return new Settings(updated);
  }
}
