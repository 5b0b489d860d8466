package io.gemlog.protocol.cluster;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The ids of a server's partitions. A partition is one event loop with its own storage and
 * incarnations, and the view lists it like a server. Partition 0 has the id of its server, and the
 * others have ids above those that an operator can choose.
 *
 * <p>The partitions of one server are <i>siblings</i>. They fail together, so no copy set contains
 * two of them, and every count of independent failures counts them once. See journal/partitions.md.
 */
public final class Partitions {
  public static final int MAX_COUNT = 64;

  private static final int SERVER_ID_BITS = 24;

  /** A server with a higher id has one partition. */
  public static final int MAX_SERVER_ID = (1 << SERVER_ID_BITS) - 1;

  /** It has ten digits, and the setting {@code id} at most nine. */
  private static final int DERIVED_ID_FLAG = 1 << 30;

  private Partitions() {}

  /** Returns the id of {@code partition} of {@code serverId}. */
  public static int getId(int serverId, int partition) {
    if (partition == 0) {
      return serverId;
    }
    checkArgument(
        serverId <= MAX_SERVER_ID && partition > 0 && partition < MAX_COUNT,
        "serverId=%d cannot have partition=%d",
        serverId,
        partition);
    return DERIVED_ID_FLAG | partition << SERVER_ID_BITS | serverId;
  }

  /** Returns the id of the server that has the partition with {@code id}. */
  public static int getServerId(int id) {
    return id < DERIVED_ID_FLAG ? id : id & MAX_SERVER_ID;
  }

  /** Returns the index of the partition with {@code id} within its server. */
  public static int getPartition(int id) {
    return id < DERIVED_ID_FLAG ? 0 : (id - DERIVED_ID_FLAG) >> SERVER_ID_BITS;
  }

  /** Returns whether the ids are equal, or those of siblings. */
  public static boolean isSameServer(int id, int otherId) {
    return getServerId(id) == getServerId(otherId);
  }

  /** Returns whether the ids are those of different partitions of one server. */
  public static boolean areSiblings(int id, int otherId) {
    return id != otherId && isSameServer(id, otherId);
  }

  /** Returns the number of different servers to which {@code members} belong. */
  public static int countServers(Collection<Member> members) {
    Set<Integer> serverIds = new HashSet<>();
    for (Member member : members) {
      serverIds.add(getServerId(member.serverId()));
    }
    return serverIds.size();
  }
}
