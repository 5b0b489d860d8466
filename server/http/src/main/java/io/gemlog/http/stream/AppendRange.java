package io.gemlog.http.stream;

/**
 * The entries of a producer's conditional append: those above {@code expectedLastEntryNumber}, up
 * to {@code lastEntryNumber}. A log stores the latest range of a producer that may not read
 * entries.
 */
record AppendRange(Producer producer, long expectedLastEntryNumber, long lastEntryNumber) {
  String formatProperty() {
    return producer.formatPosition() + ":" + expectedLastEntryNumber + ":" + lastEntryNumber;
  }
}
