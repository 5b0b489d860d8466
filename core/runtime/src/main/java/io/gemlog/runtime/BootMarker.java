package io.gemlog.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A few numbers that belong to one data directory, but are stored in the machine's memory. They
 * survive a crash of the process, are reset to 0 by a reboot, and are in no snapshot of the disk. A
 * node records in them how much it has synced, so that its next start can prove the disk complete.
 *
 * <p>No method blocks or makes a system call. A crash keeps a prefix of the updates.
 */
public interface BootMarker {
  int VALUE_COUNT = 4;

  long getValue(int index);

  void setValue(int index, long value);

  /** Returns a marker on the heap, whose values are 0. */
  static BootMarker createInMemory() {
    AtomicLongArray values = new AtomicLongArray(VALUE_COUNT);
    return new BootMarker() {
      @Override
      public long getValue(int index) {
        return values.get(index);
      }

      @Override
      public void setValue(int index, long value) {
        values.set(index, value);
      }
    };
  }
}
