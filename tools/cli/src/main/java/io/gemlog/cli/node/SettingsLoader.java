package io.gemlog.cli.node;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.runtime.PropertiesText;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Merges a node's flags, environment and configuration file, and validates the result. */
final class SettingsLoader {
  private static final String CONFIG_VARIABLE = "GEMLOG_CONFIG";

  /** For a Service named gemlog-http, Kubernetes sets GEMLOG_HTTP_PORT to such a URL. */
  private static final String SERVICE_LINK_PREFIX = "tcp://";

  private static final Pattern SHELL_SYNTAX =
      Pattern.compile(
          "^\\s*[\"'„\\p{Pi}\\p{Pf}#~$]|\\s([#;]|//)|#\\s[^/]*$|[;\"]\\s*$|\\$[{(]|/\\$");

  private final List<Setting<?>> settings;

  SettingsLoader(List<Setting<?>> settings) {
    this.settings = settings;
  }

  /**
   * Returns the settings. Flags override the environment, which overrides the file. An empty
   * environment variable counts as unset, and so does one that Kubernetes has set for a Service.
   *
   * @throws IllegalArgumentException naming every setting that is unknown, missing or invalid
   */
  Settings loadSettings(
      Map<String, String> flags, Map<String, String> environment, @Nullable Path file)
      throws IOException {
    Map<String, String> values = new TreeMap<>();
    String fileVariable = environment.getOrDefault(CONFIG_VARIABLE, "");
    if (file != null || !fileVariable.isEmpty()) {
      values.putAll(readFile(file != null ? file : Path.of(fileVariable)));
    }
    for (Setting<?> setting : settings) {
      String value = environment.getOrDefault(setting.getEnvironmentVariable(), "");
      if (!value.isEmpty() && !value.startsWith(SERVICE_LINK_PREFIX)) {
        checkLiteralValue("the environment", setting.getEnvironmentVariable(), value);
        values.put(setting.name(), value);
      }
    }
    // A shell does not expand the ~ of --name=~/path.
    flags.entrySet().stream()
        .filter(flag -> flag.getValue().startsWith("~"))
        .forEach(flag -> checkLiteralValue("the command", flag.getKey(), flag.getValue()));
    values.putAll(flags);
    return validateValues(new Settings(values));
  }

  private Map<String, String> readFile(Path file) throws IOException {
    checkArgument(!Files.isDirectory(file), "configuration file %s is a directory", file);
    String text;
    try {
      text = Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("configuration file " + file + " is not UTF-8", e);
    }
    Map<String, String> values = new TreeMap<>();
    for (Map.Entry<String, String> property : PropertiesText.parseValues(text).entrySet()) {
      String name = property.getKey().toLowerCase(Locale.ROOT).replace('_', '-');
      String value = property.getValue();
      checkLiteralValue("configuration file " + file, name, value);
      checkArgument(
          values.put(name, value) == null,
          "configuration file %s has two spellings of key %s",
          file,
          name);
    }
    Set<String> unknownKeys = new TreeSet<>(values.keySet());
    settings.forEach(setting -> unknownKeys.remove(setting.name()));
    checkArgument(
        unknownKeys.isEmpty(), "configuration file %s has unknown keys %s", file, unknownKeys);
    return values;
  }

  /** Taken literally, such a data-directory would be formatted as a new disk. */
  private static void checkLiteralValue(String source, String name, String value) {
    checkArgument(
        !SHELL_SYNTAX.matcher(value).find(),
        "%s has %s=%s: a value takes no quotes, ~ and $ are not expanded, and a comment needs its own line",
        source,
        name,
        value);
  }

  private Settings validateValues(Settings values) {
    List<String> errors = new ArrayList<>();
    for (Setting<?> setting : settings) {
      try {
        values.get(setting);
      } catch (IllegalArgumentException e) {
        errors.add(String.valueOf(e.getMessage()));
      }
    }
    checkArgument(errors.isEmpty(), "%s", String.join("; ", errors));
    return values;
  }
}
