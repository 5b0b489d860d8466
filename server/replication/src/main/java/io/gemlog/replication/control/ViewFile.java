package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of a {@link ViewStore}: a whole view, and then its changes. Owned by the event loop. */
final class ViewFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewFile.class);
  private static final int MIN_APPEND_LIMIT_BYTES = 4 << 10;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ViewTracker views;
  private final String name;
  private final FrameFile file;
  private final LongConsumer onDurable;
  private long writtenIndex;
  private long appendLimitBytes;

  /** What could be read. {@code readError} is null if the file is intact, missing or corrupt. */
  record Contents(ClusterView view, boolean intact, @Nullable IOException readError) {
    boolean hasIntactView() {
      return intact && view.getIndex() > 0;
    }
  }

  /** {@code onDurable} receives the index of each view that the file has durably. */
  ViewFile(NodeContext node, ViewTracker views, String name, LongConsumer onDurable) {
    this.onDurable = onDurable;
    this.loop = node.loop();
    this.views = views;
    this.name = name;
    this.file = new FrameFile(loop, node.disk(), name, this::retryWrite);
  }

  /** Reads the file {@code name}, blocking. */
  static Contents readContents(Disk disk, String name) {
    ClusterView view = new ClusterView();
    try {
      for (ByteReader frame : FrameFile.readFrames(disk, name)) {
        frame.setVersion(MessageCodec.checkVersion(frame.readByte()));
        view.applyDelta(ClusterDelta.readFrom(frame));
      }
      return new Contents(view, /* intact= */ true, null);
    } catch (MalformedDataException | IOException e) {
      LOGGER.error("Cannot read file={}: {}", name, e.getMessage());
      return new Contents(
          view, /* intact= */ false, e instanceof IOException readError ? readError : null);
    }
  }

  /** Keeps one write in flight, so that a stalled disk holds no backlog in memory. */
  void writeChanges() {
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
    file.runWhenDurable(
        () -> {
          onDurable.accept(writtenIndex);
          writeChanges();
        });
  }

  void runWhenDurable(Runnable task) {
    file.runWhenDurable(task);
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
    LOGGER.warn("Cannot write file={}, and will retry: {}", name, cause.getMessage());
    loop.schedule(RETRY_DELAY_NANOS, this::writeWholeView);
  }

  private static void writeDelta(ClusterDelta delta, ByteWriter writer) {
    int version = SessionMessage.PROTOCOL_VERSION;
    delta.writeTo(writer.writeByte(version).setVersion(version));
  }
}
