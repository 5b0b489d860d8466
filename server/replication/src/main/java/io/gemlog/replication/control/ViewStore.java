package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.ControlMessage.ReplicaTail;
import io.gemlog.protocol.message.ControlMessage.StoredView;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ready server's view on its disk, so that the configurations outlive the controllers'
 * disks. No request waits for the file, and the server never acts on its contents: it only shows
 * them to the controllers, and compares them with their view. Owned by the event loop.
 */
public final class ViewStore {
  public static final String FILE_NAME = "view";
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewStore.class);
  private static final int MIN_APPEND_LIMIT_BYTES = 4 << 10;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ViewTracker views;
  private final FrameFile file;
  private long writtenIndex;
  private long appendLimitBytes;

  /** The stored view, if it has feature level 2, until the controllers accept this server. */
  private @Nullable ClusterView unconfirmedView;

  /** Loads the file, blocking. Create it before the {@link Registration}, which it must precede. */
  public ViewStore(
      NodeContext node, ViewTracker views, ControllerLink controllers, Storage storage) {
    this.loop = node.loop();
    this.views = views;
    this.file = new FrameFile(node.loop(), node.disk(), FILE_NAME, this::retryWrite);
    ClusterView stored = new ClusterView();
    long diskIncarnation = storage.getRecoveredState().incarnation();
    Address address = node.settings().get(NodeSettings.ADDRESS);
    boolean readable = tryReadView(node.disk(), stored);
    List<ReplicaTail> tails = stored.getFeatureLevel() < 2 ? listTails(storage) : List.of();
    // Without its view, the server must not count as asked by a forced recovery.
    views.setStoredView(
        index ->
            new StoredView(
                stored.getDeltaAfter(index), readable ? diskIncarnation : 0, address, tails));
    if (stored.getFeatureLevel() >= 2) {
      unconfirmedView = stored;
      views.addListener(this::checkHistory);
      StoredView announcement =
          new StoredView(
              stored.getDeltaAfter(stored.getIndex()), diskIncarnation, address, List.of());
      controllers.addLeaderListener(
          () -> {
            if (unconfirmedView != null) {
              controllers.send(announcement);
            }
          });
    }
  }

  /** Replaces the stored view, now that the controllers have accepted this server. */
  public void startWriting() {
    unconfirmedView = null;
    views.setStoredView(null);
    views.addListener(_ -> writeChanges());
    writeChanges();
  }

  private void checkHistory(ClusterDelta delta) {
    if (unconfirmedView != null) {
      RollbackCheck.checkHistory(unconfirmedView, delta);
    }
  }

  /** Keeps one write in flight, so that a stalled disk holds no backlog in memory. */
  private void writeChanges() {
    ClusterView view = views.getView();
    if (!file.isDurable() || writtenIndex == view.getIndex()) {
      return;
    }
    if (file.getAppendedBytes() < appendLimitBytes) {
      file.appendRecord(writer -> writeDelta(view.getDeltaAfter(writtenIndex), writer));
      writtenIndex = view.getIndex();
    } else {
      writeWholeView();
    }
    file.runWhenDurable(this::writeChanges);
  }

  private void writeWholeView() {
    file.replaceContents(
        writer -> {
          writeDelta(views.getView().getDeltaAfter(0), writer);
          appendLimitBytes = Math.max(MIN_APPEND_LIMIT_BYTES, writer.getSize());
        });
    writtenIndex = views.getView().getIndex();
  }

  /** A server whose disk is full keeps running, and so must not depend on this file. */
  private void retryWrite(IOException cause) {
    LOGGER.warn("Cannot write file={}, and will retry: {}", FILE_NAME, cause.getMessage());
    loop.schedule(RETRY_DELAY_NANOS, this::writeWholeView);
  }

  private static List<ReplicaTail> listTails(Storage storage) {
    return storage.getShards().stream()
        .map(shard -> new ReplicaTail(shard, storage.openShard(shard).getLastPosition()))
        .toList();
  }

  private static void writeDelta(ClusterDelta delta, ByteWriter writer) {
    int version = SessionMessage.PROTOCOL_VERSION;
    delta.writeTo(writer.writeByte(version).setVersion(version));
  }

  private static boolean tryReadView(Disk disk, ClusterView view) {
    try {
      for (ByteReader frame : FrameFile.readFrames(disk, FILE_NAME)) {
        frame.setVersion(MessageCodec.checkVersion(frame.readByte()));
        view.applyDelta(ClusterDelta.readFrom(frame));
      }
      return true;
    } catch (MalformedDataException | IOException e) {
      LOGGER.error("Cannot read file={}, and continuing without it: {}", FILE_NAME, e.getMessage());
      return false;
    }
  }
}
