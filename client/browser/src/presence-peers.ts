import type { OrderedChange, PresenceFrame } from "./presence-chunks.js";
import type { PresenceChange, PresenceState } from "./types.js";

/** After a failover, a listing lacks the states that their owners are about to resend. */
const GRACE_MILLIS = 3000;
/** Without a server, nothing tells who has left. */
const OFFLINE_MILLIS = 10_000;
/** The removed connections whose order is retained. */
const MAX_REMOVED_COUNT = 10_000;

type Order = Pick<OrderedChange, "epoch" | "sequence">;

function precedes(change: Order, other: Order | undefined): boolean {
  return (
    other !== undefined &&
    (change.epoch - other.epoch || change.sequence - other.sequence) < 0
  );
}

/** Turns the frames of successive servers into one sequence of changes. */
export class PresencePeers {
  readonly states = new Map<string, PresenceState>();
  /** Whether the first listing is complete. */
  listed = false;
  private lost = false;
  private unconfirmedIds = new Set<string>();
  /** The change that has set each state. */
  private readonly appliedChanges = new Map<string, OrderedChange>();
  /** The latest order of each removed connection, from the earliest removal on. */
  private readonly removedOrders = new Map<string, Order>();
  /** What a lagging server has sent for unconfirmed states. It counts if nothing newer follows in time. */
  private readonly outdatedChanges = new Map<string, OrderedChange>();
  private timer?: ReturnType<typeof setTimeout>;

  constructor(private readonly onChange: (changes: PresenceChange[]) => void) {}

  applyFrame(frame: PresenceFrame, ownId: string | undefined): void {
    if (frame.startsListing) {
      this.lost = false;
      this.cancelRemoval();
      this.resetConfirmations();
    }
    const changes: PresenceChange[] = [];
    for (const change of frame.changes) {
      if (this.isOutdated(change)) {
        this.outdatedChanges.set(change.connectionId, change);
      } else if (change.connectionId !== ownId) {
        changes.push(...this.applyChange(change));
      }
    }
    if (frame.endsListing) {
      this.scheduleRemoval(GRACE_MILLIS);
    }
    if (frame.endsListing && !this.listed) {
      this.listed = true;
      this.onChange([...this.states.values()]);
    } else {
      this.reportChanges(changes);
    }
  }

  /** Removes every state, unless a listing starts in time. */
  recordLoss(): void {
    if (!this.lost) {
      this.lost = true;
      this.resetConfirmations();
      this.scheduleRemoval(OFFLINE_MILLIS);
    }
  }

  cancelRemoval(): void {
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private resetConfirmations(): void {
    this.unconfirmedIds = new Set(this.states.keys());
    this.outdatedChanges.clear();
  }

  /** Each server's changes are in order, but a new one may lag behind the previous one. */
  private isOutdated(change: OrderedChange): boolean {
    return (
      this.unconfirmedIds.has(change.connectionId) &&
      precedes(change, this.appliedChanges.get(change.connectionId))
    );
  }

  /** Returns what a listener must learn, which is nothing if the state is the same. */
  private applyChange(change: OrderedChange): PresenceChange[] {
    const { connectionId, subject, value } = change;
    const previous = this.states.get(connectionId);
    const latest =
      this.appliedChanges.get(connectionId) ??
      this.removedOrders.get(connectionId);
    const isEarlier = precedes(change, latest);
    this.unconfirmedIds.delete(connectionId);
    this.outdatedChanges.delete(connectionId);
    if (!value) {
      this.recordRemoval(connectionId, isEarlier ? latest! : change);
      return previous ? [{ connectionId, subject: previous.subject }] : [];
    }
    // The server will send the later state or a removal. One of release 0.3.0 may not, and has no sequences.
    if (isEarlier && change.sequence > 0) {
      return [];
    }
    this.removedOrders.delete(connectionId);
    this.states.set(connectionId, { connectionId, subject, value });
    this.appliedChanges.set(connectionId, change);
    return previous?.subject !== subject ||
      previous.value.length !== value.length ||
      previous.value.some((byte, index) => byte !== value[index])
      ? [{ connectionId, subject, value }]
      : [];
  }

  private recordRemoval(
    connectionId: string,
    { epoch, sequence }: Order,
  ): void {
    this.states.delete(connectionId);
    this.appliedChanges.delete(connectionId);
    this.removedOrders.set(connectionId, { epoch, sequence });
    if (this.removedOrders.size > MAX_REMOVED_COUNT) {
      const [earliestId] = this.removedOrders.keys();
      this.removedOrders.delete(earliestId!);
    }
  }

  private scheduleRemoval(delayMillis: number): void {
    this.cancelRemoval();
    if (this.unconfirmedIds.size > 0) {
      this.timer = setTimeout(() => {
        this.timer = undefined;
        this.reportChanges(
          [...this.unconfirmedIds].flatMap((connectionId) =>
            this.applyChange(
              this.outdatedChanges.get(connectionId) ?? {
                connectionId,
                subject: "",
                epoch: 0,
                sequence: 0,
              },
            ),
          ),
        );
      }, delayMillis);
    }
  }

  private reportChanges(changes: PresenceChange[]): void {
    if (this.listed && changes.length > 0) {
      this.onChange(changes);
    }
  }
}
