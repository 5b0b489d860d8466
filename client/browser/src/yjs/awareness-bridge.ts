import {
  applyAwarenessUpdate,
  encodeAwarenessUpdate,
  outdatedTimeout,
  removeAwarenessStates,
  type Awareness,
} from "y-protocols/awareness";
import { hasCode, toError } from "../errors.js";
import { addAbortListener, sleep } from "../timing.js";
import type { LogAddress, Page } from "../types.js";
import { decodeAwarenessUpdate } from "./awareness-format.js";
import type { AwarenessPeers } from "./awareness-peers.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { decodeEntry, encodeEntry } from "./entry-format.js";
import { followLog } from "./follow-log.js";

const MIN_SEND_INTERVAL_MILLIS = 50;
const REMOVAL_TIMEOUT_MILLIS = 1000;
const GREETING_DELAY_MILLIS = 500;
const REPLAYED_ENTRY_COUNT = 1000;
/** Each refusal costs a call of `getToken`, and a viewer is refused every time. */
const DENIAL_DELAY_MILLIS = 60_000;

/** Precedes a state that is also in presence, which alone knows when its editor has left. */
const EMPTY_UPDATE = Uint8Array.of(0);

/** The latest clock that any `Awareness` of each document has sent. A new instance counts from 0. */
const sentClocks = new WeakMap<Awareness["doc"], number>();

type Changes = Record<"added" | "updated" | "removed", number[]>;

/**
 * Exchanges awareness states with stock providers and those of release 0.2.0, through the document's
 * awareness log. Only the latest local state is sent.
 */
export class AwarenessBridge {
  private readonly log: LogAddress;
  /** The editors whose states have come from the log. */
  private readonly clientIds = new Set<number>();
  private changed = false;
  private sending = false;

  constructor(
    private readonly context: Context,
    private readonly awareness: Awareness,
    private readonly peers: AwarenessPeers,
  ) {
    const { log, signal } = context;
    this.log = { log, awareness: "default", bridge: true };
    awareness.on("update", this.handleUpdate);
    this.queueOwnState();
    globalThis.addEventListener?.("pagehide", () => this.sendRemoval(), {
      signal,
    });
    addAbortListener(signal, () => this.stop());
    void this.receiveStates();
  }

  private readonly handleUpdate = (changes: Changes): void => {
    const { added, updated, removed } = changes;
    if ([...added, ...updated, ...removed].includes(this.awareness.clientID)) {
      this.queueOwnState();
    }
  };

  private queueOwnState(): void {
    this.changed = true;
    if (!this.sending) {
      void this.sendStates();
    }
  }

  private async sendStates(): Promise<void> {
    const { signal } = this.context;
    this.sending = true;
    while (this.changed && !signal.aborted) {
      this.changed = false;
      try {
        await this.appendOwnState(this.awareness.getStates(), signal);
        await sleep(MIN_SEND_INTERVAL_MILLIS, signal);
      } catch (error) {
        this.changed = true;
        await this.handleFailure(toError(error));
      }
    }
    this.sending = false;
  }

  /** If this fails, the other editors remove the state after `outdatedTimeout`. */
  private sendRemoval(): void {
    this.appendOwnState(
      new Map(),
      AbortSignal.timeout(REMOVAL_TIMEOUT_MILLIS),
    ).catch(() => undefined);
  }

  private async appendOwnState(
    states: Awareness["states"],
    signal: AbortSignal,
  ): Promise<void> {
    advanceClock(this.awareness);
    const update = encodeAwarenessUpdate(
      this.awareness,
      [this.awareness.clientID],
      states,
    );
    await this.context.client.append(
      this.log,
      encodeEntry([EMPTY_UPDATE, update]),
      {
        signal,
      },
    );
  }

  private async receiveStates(): Promise<void> {
    while (!this.context.signal.aborted) {
      await this.handleFailure(
        await followLog(
          this.context,
          this.log,
          { last: REPLAYED_ENTRY_COUNT },
          (page) => this.applyPage(page),
        ),
      );
    }
  }

  /** The newest entry stands for the current time, because the browser's clock may be wrong. */
  private applyPage({ entries, upToDate }: Page): void {
    const oldestMillis =
      (entries.at(-1)?.timestampMillis ?? 0) - outdatedTimeout;
    const knownCount = this.clientIds.size;
    for (const { timestampMillis, data } of entries) {
      try {
        if (timestampMillis > oldestMillis) {
          this.applyEntry(decodeEntry(data));
        }
      } catch (error) {
        this.context.onError(toError(error));
      }
    }
    if (upToDate && this.clientIds.size > knownCount) {
      void this.greetNewEditor();
    }
  }

  private applyEntry(updates: Uint8Array[]): void {
    const { awareness } = this;
    for (const update of updates) {
      const clientIds = decodeAwarenessUpdate(update).map(
        ({ clientId }) => clientId,
      );
      if (
        clientIds.length === 0 ||
        clientIds.some(
          (clientId) =>
            clientId === awareness.clientID ||
            this.peers.findSubject(clientId) !== undefined,
        )
      ) {
        return;
      }
      clientIds.forEach((clientId) => this.clientIds.add(clientId));
      applyAwarenessUpdate(awareness, update, this.context.origin);
    }
  }

  /** The stock provider reads no earlier entry, and subscribes only after it has sent its state. */
  private async greetNewEditor(): Promise<void> {
    await sleep(GREETING_DELAY_MILLIS, this.context.signal);
    this.queueOwnState();
  }

  /** Resolves when the next attempt is due. */
  private handleFailure(error: Error): Promise<void> {
    const { signal, onError } = this.context;
    const denied = hasCode(error, "forbidden", "unauthorized");
    // The awareness log is deleted whenever it expires.
    if (!denied && !hasCode(error, "deleted") && !signal.aborted) {
      onError(error);
    }
    return sleep(denied ? DENIAL_DELAY_MILLIS : RETRY_DELAY_MILLIS, signal);
  }

  private stop(): void {
    const { awareness } = this;
    awareness.off("update", this.handleUpdate);
    if (!hasCode(this.context.signal.reason, "deleted")) {
      this.sendRemoval();
    }
    const others = [...this.clientIds].filter(
      (client) => this.peers.findSubject(client) === undefined,
    );
    removeAwarenessStates(awareness, others, this.context.origin);
    // With their clock values, the next connection would ignore their current states.
    others.forEach((client) => awareness.meta.delete(client));
  }
}

/** Receivers ignore a state whose clock is not above that of the previous state or removal. */
function advanceClock({ doc, meta, clientID }: Awareness): void {
  const own = meta.get(clientID);
  if (own) {
    own.clock = Math.max(own.clock, (sentClocks.get(doc) ?? 0) + 1);
    sentClocks.set(doc, own.clock);
  }
}
