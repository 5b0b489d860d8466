package io.gemlog.protocol.cluster;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * An immutable list that keeps each configuration in its latest wire format, and decodes it at each
 * access. Every node holds and forwards the configurations of the whole cluster but uses few of
 * them, and the encoding is a seventh of the size of the objects.
 */
final class EncodedShards extends AbstractList<ShardConfiguration> {
  /** A received list keeps this many decoded, since several listeners read it. */
  private static final int MAX_DECODED_COUNT = 1 << 15;

  private final List<byte[]> encodings;

  /** The first configurations. */
  private final List<ShardConfiguration> decoded;

  EncodedShards(List<byte[]> encodings) {
    this(encodings, List.of());
  }

  private EncodedShards(List<byte[]> encodings, List<ShardConfiguration> decoded) {
    this.encodings = encodings;
    this.decoded = decoded;
  }

  static EncodedShards of(List<ShardConfiguration> shards) {
    return shards instanceof EncodedShards encoded
        ? encoded
        : new EncodedShards(
            shards.stream()
                .map(shard -> ByteWriter.encode(PROTOCOL_VERSION, shard::writeTo))
                .toList());
  }

  static ShardConfiguration decodeConfiguration(byte[] encoding) {
    return ShardConfiguration.readFrom(new ByteReader(encoding).setVersion(PROTOCOL_VERSION));
  }

  /** Decodes only {@link ShardConfiguration#shard}, which is the first field. */
  static int decodeShard(byte[] encoding) {
    return new ByteReader(encoding).readVarInt();
  }

  List<byte[]> getEncodings() {
    return encodings;
  }

  @Override
  public ShardConfiguration get(int index) {
    return index < decoded.size() ? decoded.get(index) : decodeConfiguration(encodings.get(index));
  }

  @Override
  public int size() {
    return encodings.size();
  }

  void writeTo(ByteWriter writer) {
    if (writer.getVersion() < PROTOCOL_VERSION) {
      writer.writeList(this, ShardConfiguration::writeTo);
      return;
    }
    writer.writeList(
        encodings, (encoding, output) -> output.writeRawBytes(encoding, 0, encoding.length));
  }

  /** Validates every configuration, so that no later access can fail. */
  static EncodedShards readFrom(ByteReader reader) {
    if (reader.getVersion() < PROTOCOL_VERSION) {
      return of(reader.readList(ShardConfiguration::readFrom));
    }
    List<ShardConfiguration> decoded = new ArrayList<>();
    Consumer<ByteReader> decoder =
        input -> {
          ShardConfiguration configuration = ShardConfiguration.readFrom(input);
          if (decoded.size() < MAX_DECODED_COUNT) {
            decoded.add(configuration);
          }
        };
    return new EncodedShards(reader.readList(input -> input.readEncoding(decoder)), decoded);
  }
}
