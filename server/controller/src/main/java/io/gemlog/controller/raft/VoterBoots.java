package io.gemlog.controller.raft;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@link LogMarker boot ids} of this controller, and of the voters whose messages it has
 * received in its current term. Those include all that have elected it. Owned by the event loop.
 */
final class VoterBoots {
  private final LogStore store;
  private final SortedMap<Integer, Long> bootIds = new TreeMap<>();
  private int term;

  VoterBoots(LogStore store) {
    this.store = store;
  }

  /** Returns whether {@code bootId} is new in this term. */
  boolean recordBoot(int controllerId, long bootId) {
    dropEarlierTerm();
    return !Long.valueOf(bootId).equals(bootIds.put(controllerId, bootId));
  }

  /** Returns the ids by controller number. */
  SortedMap<Integer, Long> getBootIds() {
    recordBoot(store.getSelf().id(), store.getBootId());
    return Collections.unmodifiableSortedMap(bootIds);
  }

  private void dropEarlierTerm() {
    if (term != store.getTerm()) {
      term = store.getTerm();
      bootIds.clear();
    }
  }
}
