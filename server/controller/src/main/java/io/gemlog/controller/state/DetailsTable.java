package io.gemlog.controller.state;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Mutable records by id. A draft copies each record from its base at the first access. */
final class DetailsTable<T> {
  private final SortedMap<Integer, T> records = new TreeMap<>();
  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;
  private final Map<Integer, T> baseRecords;

  /** Creates a draft of {@code base}, or an empty table if that is null. */
  DetailsTable(
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder,
      @Nullable DetailsTable<T> base) {
    this.encoder = encoder;
    this.decoder = decoder;
    this.baseRecords = base == null ? Map.of() : base.records;
  }

  @Nullable T find(int id) {
    T original = baseRecords.get(id);
    return original == null
        ? records.get(id)
        : records.computeIfAbsent(id, _ -> copyRecord(original));
  }

  T copyRecord(T original) {
    return decoder.apply(new ByteReader(encodeRecord(original)).setVersion(PROTOCOL_VERSION));
  }

  T get(int id) {
    return requireNonNull(find(id));
  }

  void put(int id, T details) {
    records.put(id, details);
  }

  /** Returns the records of a table that is not a draft, in id order. */
  Collection<T> getRecords() {
    return records.values();
  }

  /** Writes the records that differ from those of the base. */
  void writeChanges(ByteWriter writer) {
    writer.writeList(
        records.keySet().stream().filter(this::isChanged).toList(),
        (id, output) -> encoder.accept(get(id), output.writeVarLong(id)));
  }

  void applyChanges(ByteReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      put(reader.readVarInt(), decoder.apply(reader));
    }
  }

  private boolean isChanged(int id) {
    T original = baseRecords.get(id);
    return original == null || !Arrays.equals(encodeRecord(original), encodeRecord(get(id)));
  }

  private byte[] encodeRecord(T details) {
    return ByteWriter.encode(PROTOCOL_VERSION, writer -> encoder.accept(details, writer));
  }
}
