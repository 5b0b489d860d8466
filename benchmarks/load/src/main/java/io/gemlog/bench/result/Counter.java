package io.gemlog.bench.result;

/** The quantities that an {@link Interval} sums. */
public enum Counter {
  ACKNOWLEDGED_APPENDS,
  /** Appends acknowledged on fewer than three copies. */
  UNDER_REPLICATED_APPENDS,
  CONFLICTS,
  /** Conflicts of editing sessions, which retry. */
  EDIT_CONFLICTS,
  REJECTED_APPENDS,
  UNKNOWN_OUTCOMES,
  /** Failed reads, trims and subscriptions. */
  OTHER_ERRORS,
  /** CPU time of the generator's process, with the pacers. */
  PROCESS_CPU_NANOS,
  /** CPU time of the threads that issue operations, which includes spinning until one is due. */
  PACER_CPU_NANOS,
  SERVER_CPU_NANOS,
  /** Edits of tabs that became due, apart from those of the large room. */
  DUE_EDITS,
  PRESENCE_UPDATES,
  /** Sockets that tabs have lost or abandoned. */
  RECONNECTIONS,
  /** A gauge, like the following. */
  CONNECTED_TABS,
  BUSIEST_SERVER_TABS,
  /** The resident memory that local data servers have gained since the load was prepared. */
  SERVER_MEMORY_GROWTH_KIB
}
