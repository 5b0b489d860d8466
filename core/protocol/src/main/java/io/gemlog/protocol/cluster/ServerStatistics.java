package io.gemlog.protocol.cluster;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one data server has measured.
 *
 * @param values the value of each {@link Metric}, in the order of the constants
 * @param recent the activity of the last few seconds
 */
public record ServerStatistics(int serverId, List<Long> values, Activity recent) {
  /** A log with one of the highest rates of writes, which is estimated from a sample. */
  public record HotLog(LogName name, long writesPerSecond) {
    void writeTo(ByteWriter writer) {
      name.writeTo(writer);
      writer.writeVarLong(writesPerSecond);
    }

    static HotLog readFrom(ByteReader reader) {
      return new HotLog(LogName.readFrom(reader), reader.readVarLong());
    }
  }

  /** The writes of one interval. The latencies are from acceptance to commit, rounded up. */
  public record Activity(
      long writesPerSecond, long commitP50Micros, long commitP99Micros, List<HotLog> hotLogs) {
    public static final Activity NONE = new Activity(0, 0, 0, List.of());

    /** The quantiles are those of the slower partition. */
    Activity combineWith(Activity other) {
      return new Activity(
          writesPerSecond + other.writesPerSecond,
          Math.max(commitP50Micros, other.commitP50Micros),
          Math.max(commitP99Micros, other.commitP99Micros),
          Stream.concat(hotLogs.stream(), other.hotLogs.stream()).toList());
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeVarLong(writesPerSecond)
          .writeVarLong(commitP50Micros)
          .writeVarLong(commitP99Micros);
      writer.writeList(hotLogs, HotLog::writeTo);
    }

    static Activity readFrom(ByteReader reader) {
      return new Activity(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(HotLog::readFrom));
    }
  }

  /** Returns the value of {@code metric}, or 0 if the server's version lacks it. */
  @SuppressWarnings("EnumOrdinal")
  public long getValue(Metric metric) {
    return metric.ordinal() < values.size() ? values.get(metric.ordinal()) : 0;
  }

  /** Returns the statistics of a server, given these and those of another of its partitions. */
  public ServerStatistics combineWith(ServerStatistics other) {
    return new ServerStatistics(
        Partitions.getServerId(serverId),
        Stream.of(Metric.values())
            .map(metric -> metric.combineValues(getValue(metric), other.getValue(metric)))
            .toList(),
        recent.combineWith(other.recent));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(serverId).writeList(values, (value, output) -> output.writeVarLong(value));
    recent.writeTo(writer);
  }

  public static ServerStatistics readFrom(ByteReader reader) {
    return new ServerStatistics(
        reader.readVarInt(), reader.readList(ByteReader::readVarLong), Activity.readFrom(reader));
  }
}
