package io.gemlog.storage.memtable;

import io.gemlog.storage.change.ChangeCursor;

/**
 * Iterates over one log's changes in a {@link ChangeBuffer}. It omits the copies that a repair has
 * added.
 */
public interface BufferedLogCursor extends ChangeCursor {
  /** Returns the pointer to the log's last change before the buffer. */
  int getOlderPointer();
}
