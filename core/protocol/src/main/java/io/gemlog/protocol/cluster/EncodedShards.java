package io.gemlog.protocol.cluster;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.AbstractList;
import java.util.List;

/**
 * An immutable list that keeps each configuration in its latest wire format, and decodes it at each
 * access. Every node holds and forwards the configurations of the whole cluster but uses few of
 * them, and the encoding is a seventh of the size of the objects.
 */
final class EncodedShards extends AbstractList<ShardConfiguration> {
  private final List<byte[]> encodings;

  EncodedShards(List<byte[]> encodings) {
    this.encodings = encodings;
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
    return decodeConfiguration(encodings.get(index));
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
    return new EncodedShards(
        reader.readList(input -> input.readEncoding(ShardConfiguration::readFrom)));
  }
}
