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
  /** A log with one of the highest of these rates, estimated from samples. A delivery is a read. */
  public record HotLog(
      LogName name,
      long writesPerSecond,
      long writtenBytesPerSecond,
      long readsPerSecond,
      long readBytesPerSecond) {
    void writeTo(ByteWriter writer) {
      name.writeTo(writer);
      writer.writeVarLong(writesPerSecond);
      if (writer.getVersion() >= 3) {
        writer.writeVarLong(writtenBytesPerSecond).writeVarLong(readsPerSecond);
        writer.writeVarLong(readBytesPerSecond);
      }
    }

    static HotLog readFrom(ByteReader reader) {
      return new HotLog(
          LogName.readFrom(reader),
          reader.readVarLong(),
          readSinceVersion3(reader),
          readSinceVersion3(reader),
          readSinceVersion3(reader));
    }
  }

  /** The writes, reads and deliveries of one interval. The latencies are rounded up. */
  public record Activity(
      long writesPerSecond,
      long commitP50Micros,
      long commitP99Micros,
      List<HotLog> hotLogs,
      long readsPerSecond,
      long readP99Micros) {
    public static final Activity NONE = new Activity(0, 0, 0, List.of(), 0, 0);

    /** The quantiles are those of the slower partition. */
    Activity combineWith(Activity other) {
      return new Activity(
          writesPerSecond + other.writesPerSecond,
          Math.max(commitP50Micros, other.commitP50Micros),
          Math.max(commitP99Micros, other.commitP99Micros),
          Stream.concat(hotLogs.stream(), other.hotLogs.stream()).toList(),
          readsPerSecond + other.readsPerSecond,
          Math.max(readP99Micros, other.readP99Micros));
    }

    void writeTo(ByteWriter writer) {
      writer
          .writeVarLong(writesPerSecond)
          .writeVarLong(commitP50Micros)
          .writeVarLong(commitP99Micros);
      writer.writeList(hotLogs, HotLog::writeTo);
      if (writer.getVersion() >= 3) {
        writer.writeVarLong(readsPerSecond).writeVarLong(readP99Micros);
      }
    }

    static Activity readFrom(ByteReader reader) {
      return new Activity(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(HotLog::readFrom),
          readSinceVersion3(reader),
          readSinceVersion3(reader));
    }
  }

  private static long readSinceVersion3(ByteReader reader) {
    return reader.getVersion() >= 3 ? reader.readVarLong() : 0;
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
