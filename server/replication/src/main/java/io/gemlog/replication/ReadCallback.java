package io.gemlog.replication;

/** A read that waits for the primary to confirm its epoch. Exactly one method is called. */
public interface ReadCallback {
  /** The storage now shows every write that was acknowledged before the read arrived. */
  void onConfirmed();

  /** The server is no longer the primary. */
  void onAborted();
}
