package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the two data servers that push changes of the view to the client, so that the failure of
 * one server never delays the news of it. Owned by the loop.
 */
final class ViewFollower {
  private static final int FOLLOWED_COUNT = 2;
  private static final int MAX_SAMPLED_SHARDS = 16;
  private static final int MAX_CHOICES_PER_TICK = 8;

  /** A followed server may answer and yet be cut off from changes, so none is kept for ever. */
  private static final int ROTATION_TICKS = 300;

  private final ConnectionPool pool;
  private final ClusterView view;
  private final List<ServerConnection> bootstrap;
  private final List<ServerConnection> followed = new ArrayList<>();
  private int choiceCount;
  private int ticksSinceRotation;

  /** Whether no followed server worked at the last tick. */
  private boolean isolated;

  ViewFollower(ConnectionPool pool, ClusterView view, List<Address> bootstrapAddresses) {
    this.pool = pool;
    this.view = view;
    this.bootstrap = bootstrapAddresses.stream().map(pool::getConnection).toList();
  }

  /** Follows more servers if there are too few. */
  void followServers() {
    while (followed.size() < FOLLOWED_COUNT && followAnotherServer()) {}
  }

  /** Moves from the bootstrap addresses, which all clients share, to servers from the view. */
  void leaveBootstrap() {
    List.copyOf(followed).forEach(this::unfollowServer);
    choiceCount = 0;
    isolated = false;
    followServers();
  }

  /** Replaces the server that has been followed the longest, in case its view is stale. */
  void rotateServers() {
    ticksSinceRotation = 0;
    if (!followed.isEmpty()) {
      replaceServer(followed.get(0));
    }
  }

  void handleReady(ServerConnection connection) {
    if (followed.contains(connection)) {
      connection.fetchView(view.getIndex());
    }
  }

  void handleLoss(ServerConnection connection) {
    if (followed.contains(connection)) {
      unfollowServer(connection);
      followServers();
    }
  }

  void handleTick() {
    if (pool.isAnyServerInDoubt()) {
      // A change of the view may be due. Pings at every tick would occupy servers with many
      // clients.
      followed.forEach(ServerConnection::sendPing);
    }
    choiceCount = 0;
    isolated = followed.stream().allMatch(server -> !server.isReady() || server.isSuspected());
    followed.stream().filter(ServerConnection::isSuspected).toList().forEach(this::replaceServer);
    if (++ticksSinceRotation >= ROTATION_TICKS || view.getShardCount() == 0) {
      rotateServers();
    }
    followServers();
  }

  /**
   * Returns why requests fail if no bootstrap address works and most never will, or null. A
   * minority's refusal is more likely their own fault, while the others restart.
   */
  @Nullable Reason findBootstrapRejection() {
    if (!bootstrap.stream().allMatch(ServerConnection::hasFailed)) {
      return null;
    }
    List<ServerConnection> refusing =
        bootstrap.stream().filter(ServerConnection::isIncompatible).toList();
    return 2 * refusing.size() > bootstrap.size() ? refusing.get(0).getRejectionReason() : null;
  }

  /** Says why there is no view yet. */
  String describeWaitReason() {
    List<String> reasons = new ArrayList<>();
    for (ServerConnection connection : bootstrap) {
      reasons.add(
          connection.isReady()
              ? connection + " knows no shards yet"
              : connection.describeWaitReason());
    }
    return String.join("; ", reasons);
  }

  private void replaceServer(ServerConnection connection) {
    if (followAnotherServer()) {
      unfollowServer(connection);
    }
  }

  private void unfollowServer(ServerConnection connection) {
    followed.remove(connection);
    connection.setFollowed(false, view.getIndex());
  }

  private boolean followAnotherServer() {
    ServerConnection candidate = choiceCount++ < MAX_CHOICES_PER_TICK ? findCandidate() : null;
    if (candidate != null) {
      followed.add(candidate);
      candidate.setFollowed(true, view.getIndex());
      candidate.requestOpen();
    }
    return candidate != null;
  }

  /**
   * Members of shards are the servers most likely to be alive. A bootstrap address may be another
   * name for one of them, so it is used only while no followed server works.
   */
  private @Nullable ServerConnection findCandidate() {
    RandomGenerator random = pool.loop.getRandom();
    if (view.getShardCount() == 0) {
      return chooseCandidate(bootstrap);
    }
    ServerConnection fallback =
        isolated && random.nextBoolean() ? chooseCandidate(bootstrap) : null;
    if (fallback != null) {
      return fallback;
    }
    List<ServerConnection> candidates = new ArrayList<>();
    for (int sample = 0; sample < MAX_SAMPLED_SHARDS; sample++) {
      for (Member member : view.getShard(random.nextInt(view.getShardCount())).members()) {
        candidates.add(pool.getConnection(view, member));
      }
    }
    return chooseCandidate(candidates);
  }

  private @Nullable ServerConnection chooseCandidate(List<ServerConnection> connections) {
    List<ServerConnection> usable =
        connections.stream()
            .filter(
                connection ->
                    !connection.isSuspected()
                        && followed.stream().noneMatch(connection::sharesServerWith))
            .toList();
    return usable.isEmpty() ? null : usable.get(pool.loop.getRandom().nextInt(usable.size()));
  }
}
