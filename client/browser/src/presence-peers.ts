import type { PresenceFrame } from "./presence-chunks.js";
import type { PresenceChange, PresenceState } from "./types.js";

/** After a failover, a listing lacks the states that their owners are about to resend. */
const GRACE_MILLIS = 3000;
/** Without a server, nothing tells who has left. */
const OFFLINE_MILLIS = 10_000;

/** Turns the frames of successive servers into one sequence of changes. */
export class PresencePeers {
  readonly states = new Map<string, PresenceState>();
  /** Whether the first listing is complete. */
  listed = false;
  private lost = false;
  private unconfirmedIds = new Set<string>();
  private timer?: ReturnType<typeof setTimeout>;

  constructor(private readonly onChange: (changes: PresenceChange[]) => void) {}

  applyFrame(frame: PresenceFrame, ownId: string | undefined): void {
    if (frame.startsListing) {
      this.lost = false;
      this.cancelRemoval();
      this.unconfirmedIds = new Set(this.states.keys());
    }
    const changes = frame.changes.filter(
      (change) => change.connectionId !== ownId && this.applyChange(change),
    );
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
      this.unconfirmedIds = new Set(this.states.keys());
      this.scheduleRemoval(OFFLINE_MILLIS);
    }
  }

  cancelRemoval(): void {
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  /** Returns whether the state differs from the previous one. */
  private applyChange(change: PresenceChange): boolean {
    const { connectionId, subject, value } = change;
    this.unconfirmedIds.delete(connectionId);
    if (!value) {
      change.subject = this.states.get(connectionId)?.subject ?? "";
      return this.states.delete(connectionId);
    }
    const previous = this.states.get(connectionId);
    this.states.set(connectionId, { connectionId, subject, value });
    return (
      previous?.subject !== subject ||
      previous.value.length !== value.length ||
      previous.value.some((byte, index) => byte !== value[index])
    );
  }

  private scheduleRemoval(delayMillis: number): void {
    this.cancelRemoval();
    if (this.unconfirmedIds.size > 0) {
      this.timer = setTimeout(() => {
        this.timer = undefined;
        this.reportChanges(
          [...this.unconfirmedIds]
            .map((connectionId) => ({ connectionId, subject: "" }))
            .filter((removal) => this.applyChange(removal)),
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
