package io.gemlog.cli.log;

import io.gemlog.protocol.WriteCondition;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The {@code --if-last} option of the commands that write. */
final class ConditionOption {
  @Option(
      names = "--if-last",
      paramLabel = "N",
      converter = ConditionConverter.class,
      description = "Write only if the last entry number is N (0 for a new log); else exit with 3.")
  private WriteCondition condition = WriteCondition.NONE;

  WriteCondition getCondition() {
    return condition;
  }

  boolean isPresent() {
    return condition.expectedLastEntryNumber() != WriteCondition.ANY_ENTRY_NUMBER;
  }

  static final class ConditionConverter implements ITypeConverter<WriteCondition> {
    @Override
    public WriteCondition convert(String text) {
      if (!text.matches("[0-9]{1,18}")) {
        throw new TypeConversionException("\"" + text + "\" is not an entry number");
      }
      return WriteCondition.ofLastEntryNumber(Long.parseLong(text));
    }
  }
}
