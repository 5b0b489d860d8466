package io.gemlog.controller;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.controller.state.Command;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates proposals whose decisions the leader discards. Writes wait for the first real ones, which
 * would otherwise run code that is not yet linked or compiled.
 */
final class FailoverWarmUp {
  private static final int MAX_SHARD_COUNT = 32;

  private FailoverWarmUp() {}

  /** Returns commands that turn the last backup of some shards into a witness. */
  static List<Command> createCommands(ClusterView view) {
    List<Command> commands = new ArrayList<>();
    for (int shard = 0; shard < Math.min(view.getShardCount(), MAX_SHARD_COUNT); shard++) {
      ShardConfiguration current = view.getShard(shard);
      List<Member> members = new ArrayList<>(current.members());
      if (members.size() > 1) {
        List<Member> witnesses = List.of(members.removeLast());
        Propose propose =
            new Propose(
                current.getPrimary(),
                List.of(
                    new Proposal(
                        shard,
                        current.version(),
                        members,
                        Position.ZERO,
                        Proposal.Kind.MEMBERS,
                        "rehearsal",
                        witnesses,
                        null)));
        byte[] bytes =
            ByteWriter.encode(
                PROTOCOL_VERSION, writer -> MessageCodec.writeMessage(propose, writer));
        commands.add(
            new Command.Request(
                MessageCodec.readMessage(new ByteReader(bytes).setVersion(PROTOCOL_VERSION))));
      }
    }
    return commands;
  }
}
