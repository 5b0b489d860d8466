package io.gemlog.bench.workload;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.PropertiesText;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The keys of a workload, layered: defaults, the workload it extends, its own, overrides. */
final class WorkloadFile {
  static final List<String> BUILT_IN_NAMES =
      List.of(
          "append-only",
          "gemline",
          "fleet",
          "fan-out",
          "hot-log",
          "uniform",
          "contended",
          "mass-creation",
          "tiny-entries",
          "huge-entries",
          "mixed-sizes",
          "slow-sync",
          "trimming",
          "long-history",
          "editing-sessions",
          "large-room",
          "cold-morning",
          "cold-read",
          "tabs",
          "idle-tabs",
          "large-room-tabs");

  private static final int MAX_FILE_BYTES = 1 << 20;

  private final Map<String, String> values;

  private WorkloadFile(Map<String, String> values) {
    this.values = values;
  }

  static WorkloadFile read(String nameOrPath, Map<String, String> overrides) throws IOException {
    WorkloadFile file = new WorkloadFile(readResource("defaults"));
    if (BUILT_IN_NAMES.contains(nameOrPath)) {
      file.applyLayer(nameOrPath, readResource(nameOrPath));
    } else {
      Path path = Path.of(nameOrPath);
      checkArgument(
          Files.exists(path) && !Files.isDirectory(path),
          "workload=%s is neither a file nor one of %s",
          nameOrPath,
          BUILT_IN_NAMES);
      file.applyLayer(nameOrPath, parseProperties(Files.newInputStream(path)));
    }
    file.replaceValues("the overrides", overrides);
    return file;
  }

  private void applyLayer(String source, Map<String, String> layer) throws IOException {
    String parent = layer.remove("extends");
    if (parent != null) {
      checkArgument(
          BUILT_IN_NAMES.contains(parent), "extends=%s is not one of %s", parent, BUILT_IN_NAMES);
      applyLayer(parent, readResource(parent));
    }
    replaceValues(source, layer);
  }

  private void replaceValues(String source, Map<String, String> layer) {
    TreeSet<String> unknownKeys = new TreeSet<>(layer.keySet());
    unknownKeys.removeAll(values.keySet());
    checkArgument(
        unknownKeys.isEmpty(),
        "unknown workload keys %s in %s; the keys are %s",
        unknownKeys,
        source,
        values.keySet());
    values.putAll(layer);
  }

  private static Map<String, String> readResource(String name) throws IOException {
    return parseProperties(
        requireNonNull(WorkloadFile.class.getResourceAsStream(name + ".properties")));
  }

  private static Map<String, String> parseProperties(InputStream input) throws IOException {
    try (input) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      checkArgument(
          bytes.length <= MAX_FILE_BYTES,
          "workload file exceeds the limit of %s bytes",
          MAX_FILE_BYTES);
      return PropertiesText.parseValues(new String(bytes, UTF_8));
    }
  }

  String getText(String key) {
    return requireNonNull(values.get(key), key);
  }

  boolean getBoolean(String key) {
    String text = getText(key);
    checkArgument(text.matches("(?i)true|false"), "%s=%s is neither true nor false", key, text);
    return Boolean.parseBoolean(text);
  }

  double getDouble(String key, double min, double max) {
    double value;
    try {
      value = new BigDecimal(getText(key)).doubleValue();
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(key + "=" + getText(key) + " is not a number", e);
    }
    checkArgument(
        value >= min && value <= max,
        "%s=%s is outside the range from %s to %s",
        key,
        getText(key),
        formatNumber(min),
        formatNumber(max));
    return value;
  }

  int getInt(String key, int min, int max) {
    double value = getDouble(key, min, max);
    checkArgument(value == Math.rint(value), "%s=%s is not an integer", key, getText(key));
    return (int) value;
  }

  double getShare(String key) {
    return getDouble(key, 0, 1);
  }

  Duration getSeconds(String key, double min, double max) {
    return Duration.ofNanos(Math.round(getDouble(key, min, max) * 1e9));
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
