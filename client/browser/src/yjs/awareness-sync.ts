import { uuidv4 } from "lib0/random";
import { encodeAwarenessUpdate, type Awareness } from "y-protocols/awareness";
import { hasCode, toError } from "../errors.js";
import { addAbortListener, raceAbort, sleep } from "../timing.js";
import type { Presence, PresenceChange } from "../types.js";
import { AwarenessBridge } from "./awareness-bridge.js";
import { decodeAwarenessUpdate } from "./awareness-format.js";
import { getPeers, type AwarenessPeers } from "./awareness-peers.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";

/** Exchanges awareness states through the presence of the document's awareness log. */
export class AwarenessSync {
  readonly peers: AwarenessPeers;
  /** Tells the connections of this presence from the others in `peers`. */
  private readonly idPrefix = uuidv4();
  private presence?: Presence;
  /** The client id and the state that `presence` has. */
  private sentText?: string;
  /** The empty states, each of which a server holds for its providers that use the log itself. */
  private readonly logMarkerIds = new Set<string>();
  private bridgeController?: AbortController;

  constructor(
    private readonly context: Context,
    private readonly awareness: Awareness,
  ) {
    this.peers = getPeers(awareness);
    awareness.on("update", this.handleUpdate);
    addAbortListener(context.signal, () => {
      awareness.off("update", this.handleUpdate);
      this.leavePresence();
    });
    void this.joinRepeatedly();
  }

  private async joinRepeatedly(): Promise<void> {
    const { client, log, signal, onError } = this.context;
    while (!signal.aborted) {
      const failure = new Promise<Error>((resolve) => {
        this.presence = client.presence(
          { log, awareness: "default" },
          {
            onChange: (changes) => this.applyChanges(changes),
            onRefusal: onError,
            onError: resolve,
          },
        );
      });
      this.sentText = undefined;
      this.sendOwnState();
      const error = await raceAbort(failure, signal).catch(toError);
      if (signal.aborted) {
        return;
      }
      this.leavePresence();
      // The document's own read reports these.
      if (!hasCode(error, "forbidden", "unauthorized", "client-closed")) {
        onError(error);
      }
      await sleep(RETRY_DELAY_MILLIS, signal);
    }
  }

  private leavePresence(): void {
    this.presence?.close();
    this.presence = undefined;
    this.logMarkerIds.clear();
    this.updateBridge();
    this.peers.removePeers(this.idPrefix);
    this.peers.emitChanges(this.context.origin);
  }

  private readonly handleUpdate = (_: unknown, origin: unknown): void => {
    if (origin !== this.context.origin) {
      this.sendOwnState();
    }
  };

  /** Sends nothing for the renewal that `y-protocols` makes every 15 s. */
  private sendOwnState(): void {
    const { awareness } = this;
    const state = awareness.getLocalState();
    try {
      const text = JSON.stringify([awareness.clientID, state]);
      if (text !== this.sentText) {
        this.sentText = text;
        this.presence?.setValue(
          state && encodeAwarenessUpdate(awareness, [awareness.clientID]),
        );
      }
    } catch (error) {
      this.context.onError(toError(error));
    }
  }

  private applyChanges(changes: PresenceChange[]): void {
    for (const { connectionId, subject, value } of changes) {
      if (value?.length === 0) {
        this.logMarkerIds.add(connectionId);
      } else {
        this.logMarkerIds.delete(connectionId);
      }
      this.reportErrors(() =>
        this.peers.setPeer(
          this.idPrefix + connectionId,
          subject,
          value?.length ? decodeAwarenessUpdate(value)[0] : undefined,
        ),
      );
    }
    this.updateBridge();
    this.reportErrors(() => this.peers.emitChanges(this.context.origin));
  }

  private reportErrors(action: () => void): void {
    try {
      action();
    } catch (error) {
      this.context.onError(toError(error));
    }
  }

  private updateBridge(): void {
    if (this.logMarkerIds.size === 0) {
      this.bridgeController?.abort(this.context.signal.reason);
      this.bridgeController = undefined;
    } else if (!this.bridgeController) {
      this.bridgeController = new AbortController();
      new AwarenessBridge(
        { ...this.context, signal: this.bridgeController.signal },
        this.awareness,
        this.peers,
      );
    }
  }
}
