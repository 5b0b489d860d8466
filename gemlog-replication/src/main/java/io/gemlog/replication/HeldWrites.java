package io.gemlog.replication;

import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes that reach a new primary before it serves, in their order of arrival. After a failover
 * they are the oldest writes of all, and a refusal would send them to the end of their client's
 * queue. Owned by the loop. See journal/failover-at-peak-load.md.
 */
final class HeldWrites {
  /** After this many ticks, the clients are told why nothing happens. */
  private static final int MAX_HELD_TICKS = 5;

  /** Roughly the heap that a held write needs besides its name, properties and entries. */
  private static final long OVERHEAD_BYTES = 256;

  private record HeldWrite(long clientId, Write write, Connection connection) {}

  private final ReplicationContext context;
  private List<HeldWrite> writes = new ArrayList<>(0);
  private long heldBytes;
  private int heldTicks;

  HeldWrites(ReplicationContext context) {
    this.context = context;
  }

  /** Holds {@code write}, or refuses it at the limits of pending writes. */
  void addWrite(long clientId, Write write, Connection connection) {
    HeldWrite held = new HeldWrite(clientId, write, connection);
    if (context.admission().findOverload(heldBytes) != null) {
      refuseWrite(held);
      return;
    }
    long bytes =
        OVERHEAD_BYTES
            + write.name().getBytes().length
            + write.condition().expectedProperties().estimateBytes()
            + write.operation().estimateBytes();
    writes.add(held);
    heldBytes += bytes;
    context.admission().addPendingBytes(bytes);
    context.admission().addStalledBytes(bytes);
  }

  void submitWrites(Primary primary) {
    for (HeldWrite held : takeWrites()) {
      primary.submitWrite(held.clientId(), held.write(), held.connection());
    }
  }

  void refuseWrites() {
    for (HeldWrite held : takeWrites()) {
      refuseWrite(held);
    }
  }

  void onTick() {
    context.admission().addStalledBytes(heldBytes);
    if (!writes.isEmpty() && ++heldTicks >= MAX_HELD_TICKS) {
      refuseWrites();
    }
  }

  private List<HeldWrite> takeWrites() {
    List<HeldWrite> taken = writes;
    context.admission().addPendingBytes(-heldBytes);
    context.admission().addStalledBytes(-heldBytes);
    writes = new ArrayList<>(0);
    heldBytes = 0;
    heldTicks = 0;
    return taken;
  }

  private void refuseWrite(HeldWrite held) {
    held.connection()
        .send(
            new Refusal(
                held.write().requestId(),
                RefusalCode.NOT_PRIMARY,
                context.view().getIndex(),
                "the new primary has not yet committed a record"));
  }
}
