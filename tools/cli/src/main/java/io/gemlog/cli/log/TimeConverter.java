package io.gemlog.cli.log;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts an option to Unix milliseconds. */
final class TimeConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      return text.matches("[0-9]+")
          ? Long.parseLong(text)
          : OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException | NumberFormatException | ArithmeticException _) {
      throw new TypeConversionException(
          "time="
              + text
              + " is neither Unix milliseconds nor a time with its zone, such as 2027-01-05T09:00Z");
    }
  }
}
