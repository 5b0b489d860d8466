package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.Storage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains this process's incarnation: registers the disk, writes the incarnation durably, and
 * reports it. Afterwards it stops the node if the configuration log supersedes that incarnation.
 */
public final class Registration {
  private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum State {
    REGISTERING,
    WRITING_INCARNATION,
    REPORTING,
    READY,
    CANCELLED
  }

  private final EventLoop loop;
  private final Storage storage;
  private final ClusterView view;
  private final ControllerLink controllers;
  private final ViewStore viewStore;
  private final Consumer<Member> onReady;
  private final ServerLocation location;
  private final long processId;
  private State state = State.REGISTERING;
  private Member self;
  private long expectedIncarnation;

  /** Starts to register. {@code onReady} runs once the server may become a member. */
  public Registration(
      NodeContext node,
      Storage storage,
      ViewTracker views,
      ControllerLink controllers,
      ViewStore viewStore,
      Consumer<Member> onReady) {
    Settings settings = node.settings();
    Address address = NodeSettings.getAddress(settings);
    String host = settings.get(ReplicationSettings.HOST);
    this.loop = node.loop();
    this.storage = storage;
    this.view = views.getView();
    this.controllers = controllers;
    this.viewStore = viewStore;
    this.onReady = onReady;
    this.location =
        new ServerLocation(
            address,
            settings.get(ReplicationSettings.ZONE),
            host.isEmpty() ? address.host() : host,
            settings.get(NodeSettings.PARTITIONS));
    this.processId = loop.getRandom().nextLong();
    this.self = new Member(NodeSettings.getPartitionId(settings), 0);
    views.addListener(_ -> onViewChanged());
    controllers.addLeaderListener(this::sendCommand);
    retryUntilReady();
  }

  /** Returns this process; its incarnation is 0 until one is assigned. */
  public Member getSelf() {
    return self;
  }

  /** Stops all further use of the storage. */
  public void cancel() {
    state = State.CANCELLED;
  }

  private void retryUntilReady() {
    if (state != State.READY && state != State.CANCELLED) {
      sendCommand();
      loop.schedule(RETRY_INTERVAL_NANOS, this::retryUntilReady);
    }
  }

  private void sendCommand() {
    if (state == State.REGISTERING && viewStore.tryCheckEarlierHistories()) {
      controllers.send(
          new Register(
              self.serverId(),
              expectedIncarnation,
              processId,
              location,
              storage.getRecoveredState(),
              viewStore.getRecoveredIndex()));
    } else if (state == State.REPORTING) {
      controllers.send(new Report(self, storage.getDurableLogPosition(), false));
    }
  }

  private void onViewChanged() {
    ServerInfo info = view.findServer(self.serverId());
    if (info == null || state == State.CANCELLED) {
      return;
    }
    if (state == State.REGISTERING) {
      if (info.processId() == processId) {
        adoptIncarnation(info);
      } else if (info.incarnation() != expectedIncarnation) {
        expectedIncarnation = info.incarnation();
        sendCommand();
      }
    }
    // The update that assigns the incarnation may already declare it lost.
    if (state != State.REGISTERING && (!info.isCurrent(self) || info.processId() != processId)) {
      throw new NodeFailureException(
          self
              + " was superseded: another process registered with this id, or an operator declared its disk lost");
    } else if (state == State.REPORTING && info.ready()) {
      state = State.READY;
      LOGGER.info("Ready as {}", self);
      onReady.accept(self);
    }
  }

  private void adoptIncarnation(ServerInfo info) {
    DiskState disk = storage.getRecoveredState();
    if (info.incarnation() <= disk.incarnation()) {
      throw new NodeFailureException(
          "the configuration log is behind this disk: it assigned incarnation=%d, but the disk has incarnation=%d"
              .formatted(info.incarnation(), disk.incarnation()));
    }
    if (info.incarnation() > 1
        && info.trustedSinceIncarnation() == info.incarnation()
        && info.restoredIncarnations().isEmpty()) {
      LOGGER.warn(
          "The disk is new, old or damaged, and counts as lost until it has caught up: {}", disk);
    }
    self = info.toMember();
    state = State.WRITING_INCARNATION;
    controllers.markRegistered(
        self.incarnation(), () -> viewStore.writeFirstView(this::writeIncarnation));
  }

  private void writeIncarnation() {
    if (state == State.CANCELLED) {
      return;
    }
    storage.writeIncarnation(self.incarnation());
    storage.sync(
        () -> {
          if (state == State.WRITING_INCARNATION) {
            state = State.REPORTING;
            sendCommand();
          }
        });
  }
}
