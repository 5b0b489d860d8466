package io.gemlog.backup;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/** One frame of a data file: one or more consecutive entries of a log. */
record EntryPage(LogName name, List<Entry> entries) {
  void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    writer.writeList(entries, Entry::writeTo);
  }

  static EntryPage readFrom(ByteReader reader) {
    return new EntryPage(LogName.readFrom(reader), reader.readList(Entry::readFrom));
  }
}
