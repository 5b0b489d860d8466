package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps in the write-ahead log what the view file lacks: the latest changes of the view, and the
 * undecided proposals that let another server continue a shard. Each is durable no later than the
 * records that follow it, so a commit needs no sync of that file. Owned by the event loop.
 */
public final class ViewLog {
  /** While the file is behind, frames are merged once they exceed this and twice the last merge. */
  private static final int MIN_MERGE_BYTES = 64 << 10;

  private record Frame(long incarnation, ClusterDelta delta, List<Proposal> proposals) {
    void writeTo(ByteWriter writer) {
      delta.writeTo(writer.writeByte(writer.getVersion()).writeVarLong(incarnation));
      writer.writeList(proposals, Proposal::writeTo);
    }

    static Frame decode(byte[] encoding) {
      ByteReader reader = new ByteReader(encoding);
      reader.setVersion(MessageCodec.checkVersion(reader.readByte()));
      return new Frame(
          reader.readVarLong(), ClusterDelta.readFrom(reader), reader.readList(Proposal::readFrom));
    }
  }

  private final Storage storage;
  private final ClusterView view;
  private final Map<Integer, Proposal> proposalsByShard = new TreeMap<>();

  /** 0 until this process is ready, and again once the storage is released. */
  private long incarnation;

  private long fileIndex;
  private long loggedIndex;
  private long loggedBytes;
  private long mergeLimitBytes;

  public ViewLog(Storage storage, ClusterView view) {
    this.storage = storage;
    this.view = view;
    for (byte[] encoding : storage.getViewFrames()) {
      Frame.decode(encoding).proposals().forEach(this::putProposal);
    }
  }

  /** Adds the frames that an earlier process of {@code serverId} has left to {@code contents}. */
  ViewFile.Contents extendContents(ViewFile.Contents contents, int serverId) {
    ClusterView stored = contents.view();
    for (byte[] encoding : contents.intact() ? storage.getViewFrames() : List.<byte[]>of()) {
      Frame frame = Frame.decode(encoding);
      ServerInfo writer = stored.findServer(serverId);
      long storedIncarnation = writer == null ? 0 : writer.incarnation();
      // The views of two processes may be from different sides of a rollback.
      if (frame.incarnation() > storedIncarnation && frame.delta().afterIndex() == 0) {
        stored = new ClusterView();
      }
      if (frame.incarnation() >= storedIncarnation) {
        stored.applyDelta(frame.delta());
      }
    }
    return new ViewFile.Contents(stored, contents.intact(), contents.readError());
  }

  /** Returns the logged proposals, of which those for an earlier version are decided. */
  List<Proposal> getProposals() {
    return List.copyOf(proposalsByShard.values());
  }

  /** Replaces the frames of earlier processes by the whole view. */
  void startWriting(long ownIncarnation) {
    incarnation = ownIncarnation;
    proposalsByShard.clear();
    mergeFrames();
  }

  void stopWriting() {
    incarnation = 0;
  }

  /** Must run before any record of the new configurations is stored. */
  void writeChanges() {
    if (loggedBytes > mergeLimitBytes) {
      mergeFrames();
    } else if (loggedIndex < view.getIndex()) {
      writeFrame(loggedIndex, List.of(), /* replacesAll= */ false);
    }
  }

  /** Runs {@code onDurable} once this disk shows {@code proposal} until its decision. */
  public void writeProposal(Proposal proposal, Runnable onDurable) {
    putProposal(proposal);
    writeFrame(loggedIndex, List.of(proposal), /* replacesAll= */ false);
    storage.sync(onDurable);
  }

  /** Drops the changes through {@code index}, which the file now has. */
  void onFileDurable(long index) {
    fileIndex = index;
    mergeFrames();
  }

  private void putProposal(Proposal proposal) {
    proposalsByShard.put(proposal.shard(), proposal);
  }

  private void mergeFrames() {
    proposalsByShard
        .values()
        .removeIf(
            proposal -> proposal.expectedVersion() < view.getShard(proposal.shard()).version());
    loggedBytes = 0;
    writeFrame(fileIndex, getProposals(), /* replacesAll= */ true);
    mergeLimitBytes = Math.max(MIN_MERGE_BYTES, 2 * loggedBytes);
  }

  private void writeFrame(long afterIndex, List<Proposal> proposals, boolean replacesAll) {
    if (incarnation > 0) {
      Frame frame = new Frame(incarnation, view.getDeltaAfter(afterIndex), proposals);
      byte[] encoding = ByteWriter.encode(SessionMessage.PROTOCOL_VERSION, frame::writeTo);
      storage.writeViewFrame(encoding, replacesAll);
      loggedBytes += encoding.length;
      loggedIndex = view.getIndex();
    }
  }
}
