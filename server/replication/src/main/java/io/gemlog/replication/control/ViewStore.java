package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.StoredView;
import io.gemlog.protocol.message.ControlMessage.UndecidedProposals;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a ready server's view on its disk, so that the configurations outlive the controllers'
 * disks. No request waits for the file: the {@link ViewLog} has what it lacks. The server never
 * acts on their contents: it only shows them to the controllers, and compares them with their view.
 * Owned by the event loop.
 */
public final class ViewStore {
  public static final String FILE_NAME = "view";

  /** Keeps one damaged file from hiding that this disk has missed a rollback. */
  public static final String COPY_FILE_NAME = "view-copy";

  /** A recovery follows at least the first epoch and a fence, so it reuses no earlier one. */
  private static final long MIN_RECOVERY_EPOCH = 3;

  private final ViewTracker views;
  private final Storage storage;
  private final RecoveryArchiveClient archive;
  private final ViewLog log;
  private final ViewFile file;
  private final ViewFile copyFile;
  private final boolean needsFirstView;
  private final long recoveredIndex;
  private boolean needsCopy;
  private boolean storageReleased;

  /** The stored view, if it has a bootstrap id, until the controllers accept this server. */
  private @Nullable ClusterView unconfirmedView;

  /** Takes the place of a stored view, until the controllers accept this server. */
  private @Nullable MissingViewCheck missingViewCheck;

  /** The latest epoch on this disk of each shard that {@link #tryCheckEarlierHistories} awaits. */
  private final Map<Integer, Long> uncheckedEpochsByShard;

  /** Loads the file, blocking. Create it before the {@link Registration}, which it must precede. */
  public ViewStore(
      NodeContext node, ViewTracker views, ControllerLink controllers, Storage storage) {
    this.views = views;
    this.storage = storage;
    this.archive = controllers.getRecoveryArchive();
    this.uncheckedEpochsByShard = MissingViewCheck.findStoredEpochs(storage);
    this.log = new ViewLog(storage, views.getView());
    this.file = new ViewFile(node, views, FILE_NAME, log::onFileDurable);
    this.copyFile = new ViewFile(node, views, COPY_FILE_NAME, _ -> {});
    ViewFile.Contents originalFile = ViewFile.readContents(node.disk(), FILE_NAME);
    ViewFile.Contents copy = ViewFile.readContents(node.disk(), COPY_FILE_NAME);
    this.needsFirstView = !originalFile.hasIntactView() && !copy.hasIntactView();
    int serverId = NodeSettings.getPartitionId(node.settings());
    ViewFile.Contents original = log.extendContents(originalFile, serverId);
    ClusterView latest = selectLatestView(original, copy);
    long diskIncarnation = storage.getRecoveredState().incarnation();
    Member lastProcess = new Member(serverId, diskIncarnation);
    ViewFile.Contents shown = supersedesOriginal(copy, original, lastProcess) ? copy : original;
    ClusterView stored = shown.view();

    boolean readable = shown.intact();

    boolean diskReplaced =
        diskIncarnation == 0 || storage.getRecoveredState().damaged() || storage.isOtherCopy();
    this.recoveredIndex =
        readable && !diskReplaced && log.getProposals().isEmpty() ? latest.getIndex() : 0;
    // Without its view, the server must not count as asked by a forced recovery.
    views.setStoredView(
        index ->
            new StoredView(
                stored.getDeltaAfter(index), readable ? diskIncarnation : 0, diskReplaced));
    controllers.setFetchHandler(
        (connection, request) -> {
          showProposals(connection::send);
          views.respondToNode(connection, request);
        });
    if (needsFirstView) {
      missingViewCheck = new MissingViewCheck(storage, latest);
    }
    views.addListener(this::checkHistory);
    if (latest.getMetadata().hasBootstrapId()) {
      unconfirmedView = latest;
      StoredView announcement =
          new StoredView(latest.getDeltaAfter(latest.getIndex()), diskIncarnation, diskReplaced);
      controllers.addLeaderListener(
          () -> {
            if (unconfirmedView != null) {
              showProposals(controllers::send);
              controllers.send(announcement);
            }
          });
    }
  }

  public ViewLog getLog() {
    return log;
  }

  /**
   * Returns the index of the view that the disk had at the start, or 0 if it may lack some of it or
   * has undecided proposals.
   */
  long getRecoveredIndex() {
    return recoveredIndex;
  }

  private void showProposals(Consumer<UndecidedProposals> destination) {
    if (!log.getProposals().isEmpty()) {
      destination.accept(new UndecidedProposals(log.getProposals()));
    }
  }

  /**
   * Repeats the checks with the whole history of each shard whose records on this disk are older
   * than the branches in the view. Returns false while one is being fetched.
   */
  boolean tryCheckEarlierHistories() {
    if (views.getView().getShardCount() == 0) {
      return true;
    }
    uncheckedEpochsByShard
        .entrySet()
        .removeIf(stored -> tryCheckEarlierHistory(stored.getKey(), stored.getValue()));
    return uncheckedEpochsByShard.isEmpty();
  }

  private boolean tryCheckEarlierHistory(int shard, long storedEpoch) {
    ClusterView view = views.getView();
    if (shard >= view.getShardCount()
        || storedEpoch == 0
        || !view.getShard(shard).recoveries().lineage().hasForgottenEpoch(storedEpoch)) {
      return true;
    }
    RecoveryHistory whole = archive.findHistory(shard);
    if (whole != null) {
      checkHistory(
          new ClusterDelta(
              0,
              view.getIndex(),
              view.getMetadata(),
              view.getShardCount(),
              view.getControllers(),
              List.of(),
              List.of(view.getShard(shard).withWholeHistory(whole))));
    }
    return whole != null;
  }

  /**
   * Runs {@code onDurable} once the disk has a view, which is at once if it had one at the start.
   * Its next record must follow that view, or the {@link MissingViewCheck} could keep it out.
   * Before the first placement, no recovery has occurred for which that check looks.
   */
  void writeFirstView(Runnable onDurable) {
    if (needsFirstView && views.getView().getShardCount() > 0) {
      writeChanges(views.getView().getDeltaAfter(0));
      file.runWhenDurable(onDurable);
    } else {
      onDurable.run();
    }
  }

  /** Replaces the stored view, now that the controllers have accepted this server. */
  public void startWriting(Member self) {
    log.startWriting(self.incarnation());
    unconfirmedView = null;
    missingViewCheck = null;
    views.setStoredView(null);
    views.addListener(this::writeChanges);
    writeChanges(views.getView().getDeltaAfter(0));
  }

  /** Stops all further use of the storage. */
  public void releaseStorage() {
    storageReleased = true;
    log.stopWriting();
  }

  private void writeChanges(ClusterDelta delta) {
    if (!storageReleased) {
      for (ShardConfiguration shard : delta.shards()) {
        storage.writeBranchId(shard.shard(), shard.recoveries().lineage().branchId());
      }
    }
    log.writeChanges();
    file.writeChanges();
    needsCopy =
        needsCopy || delta.shards().stream().anyMatch(shard -> shard.epoch() >= MIN_RECOVERY_EPOCH);
    if (needsCopy) {
      copyFile.writeChanges();
    }
  }

  private void checkHistory(ClusterDelta delta) {
    if (unconfirmedView != null) {
      RollbackCheck.checkHistory(unconfirmedView, delta);
    }
    if (missingViewCheck != null) {
      missingViewCheck.checkHistory(delta);
    }
  }

  /** A copy that lacks the disk's last process is outdated: an earlier version has run since. */
  private static boolean supersedesOriginal(
      ViewFile.Contents copy, ViewFile.Contents original, Member lastProcess) {
    ServerInfo server = copy.view().findServer(lastProcess.serverId());
    return copy.intact()
        && server != null
        && server.incarnation() >= lastProcess.incarnation()
        && (!original.intact() || copy.view().getIndex() > original.view().getIndex());
  }

  /** Fails the start if a read error, which may be transient, hides a view that needed a copy. */
  private static ClusterView selectLatestView(ViewFile.Contents original, ViewFile.Contents copy) {
    ClusterView latest =
        copy.view().getIndex() > original.view().getIndex() ? copy.view() : original.view();
    IOException readError = original.readError() == null ? copy.readError() : original.readError();
    if (latest.getIndex() == 0 && readError != null && !copy.intact()) {
      throw new NodeFailureException(
          "can read neither file=%s nor file=%s: repair the disk. If the cluster was not rolled back without it, you may instead replace file=%s with that of a running server"
              .formatted(FILE_NAME, COPY_FILE_NAME, FILE_NAME),
          readError);
    }
    return latest;
  }
}
