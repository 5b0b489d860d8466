package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster with which this disk has registered, and where its controllers were last. Owned by
 * the event loop.
 */
final class ClusterFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFile.class);
  private static final String FILE_NAME = "cluster";

  private final FrameFile file;
  private final List<Address> configuredControllers;
  private long bootstrapId;
  private List<Address> controllers = List.of();

  /**
   * Loads the file, blocking. A missing, corrupt or unreadable file names no cluster. A changed
   * {@code controllers} setting overrides the stored addresses, since the disk may be a copy that
   * must stay away from the original cluster.
   */
  ClusterFile(NodeContext node) {
    file = new FrameFile(node.loop(), node.disk(), FILE_NAME);
    configuredControllers = node.settings().get(NodeSettings.CONTROLLERS);
    try {
      for (ByteReader frame : FrameFile.readFrames(node.disk(), FILE_NAME)) {
        bootstrapId = frame.readLong();
        if (frame.readList(Address::readFrom).equals(configuredControllers)) {
          controllers = frame.readList(Address::readFrom);
        }
      }
    } catch (MalformedDataException | IOException e) {
      LOGGER.error(
          "Cannot read file={}, so the controllers must recognize this disk by its id: {}",
          FILE_NAME,
          e.getMessage());
    }
  }

  /** Returns the bootstrap id, or 0 if the disk is new or from release 0.1.0. */
  long getBootstrapId() {
    return bootstrapId;
  }

  List<Address> getControllers() {
    return controllers;
  }

  /** Starts to store what has changed in {@code view}. A bootstrap id is never replaced. */
  void recordView(ClusterView view) {
    long nextId = bootstrapId == 0 ? view.getMetadata().bootstrapId() : bootstrapId;
    if (nextId != bootstrapId || !view.getControllers().equals(controllers)) {
      bootstrapId = nextId;
      controllers = view.getControllers();
      file.replaceContents(
          writer ->
              writer
                  .writeLong(bootstrapId)
                  .writeList(configuredControllers, Address::writeTo)
                  .writeList(controllers, Address::writeTo));
    }
  }

  void runWhenDurable(Runnable task) {
    file.runWhenDurable(task);
  }
}
