package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * All rules whose keys have one hash. It is the unit in which {@link TenantRules} are replicated,
 * so a removed rule needs no tombstone.
 */
public record RuleBucket(int number, List<TenantRule> rules) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(number).writeList(rules, TenantRule::writeTo);
  }

  public static RuleBucket readFrom(ByteReader reader) {
    return new RuleBucket(reader.readVarInt(), reader.readList(TenantRule::readFrom));
  }
}
