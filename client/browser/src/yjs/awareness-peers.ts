import { equalityDeep } from "lib0/function";
import { uint32 } from "lib0/random";
import type { Awareness } from "y-protocols/awareness";
import type { AwarenessEntry } from "./awareness-format.js";

interface Peer extends AwarenessEntry {
  subject: string;
  /** What the peer calls itself. It differs from `clientId` if another subject had that first. */
  claimedId: number;
}

const peersByAwareness = new WeakMap<Awareness, AwarenessPeers>();

/** Returns the peers that all providers of `awareness` share, so that one's leaving removes no state of another's. */
export function getPeers(awareness: Awareness): AwarenessPeers {
  const peers =
    peersByAwareness.get(awareness) ?? new AwarenessPeers(awareness);
  peersByAwareness.set(awareness, peers);
  return peers;
}

/**
 * Shows the states of presence connections in an `Awareness`. The server has ordered them and says
 * who has left, so neither the clocks nor the timeout of `y-protocols` apply.
 */
export class AwarenessPeers {
  private readonly peersByConnectionId = new Map<string, Peer>();
  /** A recreated provider has the `clientID` of its predecessor. The last connection counts. */
  private readonly connectionIdsByClientId = new Map<number, string[]>();
  private readonly changedIds = new Set<number>();

  constructor(private readonly awareness: Awareness) {}

  findSubject(clientId: number): string | undefined {
    return this.findPeer(clientId)?.subject;
  }

  /** Without an `entry`, it removes the connection. The awareness changes in {@link emitChanges}. */
  setPeer(connectionId: string, subject: string, entry?: AwarenessEntry): void {
    const previous = this.peersByConnectionId.get(connectionId);
    if (
      entry &&
      previous?.claimedId === entry.clientId &&
      previous.subject === subject
    ) {
      Object.assign(previous, { clock: entry.clock, state: entry.state });
      this.changedIds.add(previous.clientId);
      return;
    }
    this.removePeer(connectionId);
    if (entry?.state && entry.clientId !== this.awareness.clientID) {
      const claimedId = entry.clientId;
      const clientId =
        (this.findSubject(claimedId) ?? subject) === subject
          ? claimedId
          : uint32();
      this.peersByConnectionId.set(connectionId, {
        ...entry,
        clientId,
        claimedId,
        subject,
      });
      this.connectionIdsByClientId.set(clientId, [
        ...(this.connectionIdsByClientId.get(clientId) ?? []),
        connectionId,
      ]);
      this.changedIds.add(clientId);
    }
  }

  removePeers(connectionIdPrefix: string): void {
    [...this.peersByConnectionId.keys()]
      .filter((id) => id.startsWith(connectionIdPrefix))
      .forEach((id) => this.removePeer(id));
  }

  private removePeer(connectionId: string): void {
    const peer = this.peersByConnectionId.get(connectionId);
    if (!peer) {
      return;
    }
    this.peersByConnectionId.delete(connectionId);
    this.changedIds.add(peer.clientId);
    const otherIds = this.connectionIdsByClientId
      .get(peer.clientId)
      ?.filter((id) => id !== connectionId);
    if (otherIds?.length) {
      this.connectionIdsByClientId.set(peer.clientId, otherIds);
    } else {
      this.connectionIdsByClientId.delete(peer.clientId);
    }
  }

  private findPeer(clientId: number): Peer | undefined {
    const connectionId = this.connectionIdsByClientId.get(clientId)?.at(-1);
    return this.peersByConnectionId.get(connectionId ?? "");
  }

  emitChanges(origin: unknown): void {
    const { awareness } = this;
    const added: number[] = [];
    const updated: number[] = [];
    const removed: number[] = [];
    this.changedIds.delete(awareness.clientID);
    for (const clientId of this.changedIds) {
      const peer = this.findPeer(clientId);
      const previous = awareness.states.get(clientId);
      if (peer?.state) {
        if (!equalityDeep(previous, peer.state)) {
          (previous ? updated : added).push(clientId);
        }
        awareness.states.set(clientId, peer.state);
        awareness.meta.set(clientId, createMeta(peer.clock));
      } else if (awareness.states.delete(clientId)) {
        removed.push(clientId);
      }
    }
    this.changedIds.clear();
    try {
      if (added.length + updated.length + removed.length > 0) {
        awareness.emit("change", [{ added, updated, removed }, origin]);
        awareness.emit("update", [{ added, updated, removed }, origin]);
      }
    } finally {
      // Another provider's listener needs the clock to encode a removal.
      removed
        .filter((clientId) => !awareness.states.has(clientId))
        .forEach((clientId) => awareness.meta.delete(clientId));
    }
  }
}

/** The state never becomes outdated. */
function createMeta(clock: number) {
  return {
    clock,
    get lastUpdated() {
      return Date.now();
    },
  };
}
