package io.gemlog.http.stream;

import java.util.Arrays;

/**
 * The entries of a producer's conditional append: those above {@code expectedLastEntryNumber}, up
 * to {@code lastEntryNumber}. A log stores the latest range of a producer that may not read
 * entries.
 */
record AppendRange(Producer producer, long expectedLastEntryNumber, long lastEntryNumber) {
  String formatProperty() {
    return producer.formatPosition() + ":" + expectedLastEntryNumber + ":" + lastEntryNumber;
  }

  /** Returns whether the stored {@code property} shows that this append had another range. */
  boolean contradictsProperty(String property) {
    String[] fields = property.split(":", -1);
    if (fields.length != 4
        || !Arrays.stream(fields).allMatch(StreamHeaders::isNumber)
        || Long.parseLong(fields[0]) != producer.epoch()) {
      return false;
    }
    long storedSequence = Long.parseLong(fields[1]);
    return producer.sequence() == storedSequence
        ? !property.equals(formatProperty())
        : producer.sequence() < storedSequence && lastEntryNumber > Long.parseLong(fields[2]);
  }
}
