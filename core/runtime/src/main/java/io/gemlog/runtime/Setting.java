package io.gemlog.runtime;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One setting of a node. The name {@code failure-timeout} stands for the flag {@code
 * --failure-timeout}, the same key in a configuration file and the variable {@code
 * GEMLOG_FAILURE_TIMEOUT}.
 *
 * @param defaultValue the default as text, or null if the setting is required
 * @param parser throws {@link IllegalArgumentException} for invalid text
 * @param automaticValue derives the text that {@link #AUTOMATIC} stands for from other settings
 */
public record Setting<T>(
    String name,
    @Nullable String defaultValue,
    String description,
    Function<String, T> parser,
    Function<Settings, String> automaticValue) {
  public static final String AUTOMATIC = "auto";

  private static final String UNLIMITED = "unlimited";

  private static final Map<String, Long> DURATION_UNITS =
      Map.of(
          "us",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L);
  private static final Map<String, Long> SIZE_UNITS =
      Map.of("b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30);

  public Setting(
      String name, @Nullable String defaultValue, String description, Function<String, T> parser) {
    this(name, defaultValue, description, parser, settings -> AUTOMATIC);
  }

  public static Setting<String> ofText(
      String name, @Nullable String defaultValue, String description) {
    return new Setting<>(name, defaultValue, description, text -> text);
  }

  /** Declares a switch that is off by default. Its flag needs no value. */
  public static Setting<Boolean> ofBoolean(String name, String description) {
    return new Setting<>(name, "false", description, Setting::parseBoolean);
  }

  /** Declares a positive integer. */
  public static Setting<Integer> ofCount(
      String name, @Nullable String defaultValue, String description) {
    return new Setting<>(name, defaultValue, description, Setting::parseCount);
  }

  /** Declares a duration such as {@code 400ms}, with a value in nanoseconds. */
  public static Setting<Long> ofNanos(String name, String defaultValue, String description) {
    return new Setting<>(name, defaultValue, description, Setting::parseNanos);
  }

  /** Declares a duration that is by default {@code unlimited}, which is {@link Long#MAX_VALUE}. */
  public static Setting<Long> ofUnlimitedNanos(String name, String description) {
    return new Setting<>(
        name,
        UNLIMITED,
        description,
        text -> text.equals(UNLIMITED) ? Long.MAX_VALUE : parseNanos(text));
  }

  /** Declares a size such as {@code 64MiB}, with a value in bytes. */
  public static Setting<Long> ofBytes(String name, String defaultValue, String description) {
    return new Setting<>(name, defaultValue, description, Setting::parseBytes);
  }

  /** Declares a duration at which 0 would stall the node or keep a core busy. */
  public static Setting<Long> ofPositiveNanos(
      String name, String defaultValue, String description) {
    return new Setting<>(name, defaultValue, description, text -> checkPositive(parseNanos(text)));
  }

  /** Declares a size at which 0 would stall the node. */
  public static Setting<Long> ofPositiveBytes(
      String name, String defaultValue, String description) {
    return new Setting<>(
        name, defaultValue, description, text -> checkPositive(parseQuantity(text, SIZE_UNITS)));
  }

  public Setting<T> withAutomaticValue(Function<Settings, String> value) {
    return new Setting<>(name, defaultValue, description, parser, value);
  }

  public String getEnvironmentVariable() {
    return "GEMLOG_" + name.toUpperCase(Locale.ROOT).replace('-', '_');
  }

  /** Parses a duration such as {@code 400ms}, or throws {@link IllegalArgumentException}. */
  public static long parseNanos(String text) {
    return parseQuantity(text, DURATION_UNITS);
  }

  /** Parses a size such as 64MiB, or throws {@link IllegalArgumentException}. */
  public static long parseBytes(String text) {
    return parseQuantity(text, SIZE_UNITS);
  }

  private static long checkPositive(long value) {
    checkArgument(value > 0, "expected a value above 0");
    return value;
  }

  private static boolean parseBoolean(String text) {
    checkArgument(text.matches("(?i)true|false"), "expected true or false");
    return Boolean.parseBoolean(text);
  }

  private static int parseCount(String text) {
    checkArgument(text.matches("0*[1-9][0-9]{0,8}"), "expected a positive integer");
    return Integer.parseInt(text);
  }

  private static long parseQuantity(String text, Map<String, Long> units) {
    String unit = text.replaceFirst("^[0-9]+", "");
    String digits = text.substring(0, text.length() - unit.length());
    long multiplier = units.getOrDefault(unit.strip().toLowerCase(Locale.ROOT), 0L);
    checkArgument(
        multiplier > 0 && !digits.isEmpty() && Double.parseDouble(digits) * multiplier < 1e18,
        "expected an integer with one of the units %s",
        new TreeSet<>(units.keySet()));
    return Long.parseLong(digits) * multiplier;
  }
}
