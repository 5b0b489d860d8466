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
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { decodeEntry, encodeEntry } from "./entry-format.js";
import { followLog } from "./follow-log.js";

const MIN_SEND_INTERVAL_MILLIS = 50;
const REMOVAL_TIMEOUT_MILLIS = 1000;
const REPLAYED_ENTRY_COUNT = 1000;
/** Each refusal costs a call of `getToken`, and a viewer is refused every time. */
const DENIAL_DELAY_MILLIS = 60_000;

type Changes = Record<"added" | "updated" | "removed", number[]>;

/** Exchanges awareness states through the document's awareness log. Only the latest local state is sent. */
export class AwarenessSync {
  private readonly log: LogAddress;
  private changed = false;
  private sending = false;

  constructor(
    private readonly context: Context,
    private readonly awareness: Awareness,
  ) {
    const { log, signal } = context;
    this.log = { log, awareness: "default" };
    awareness.on("update", this.handleUpdate);
    // The new clock value supersedes the removal that an earlier connection has sent.
    awareness.setLocalState(awareness.getLocalState());
    globalThis.addEventListener?.("pagehide", () => this.sendRemoval(), {
      signal,
    });
    addAbortListener(signal, () => this.stop());
    void this.receiveStates();
  }

  private readonly handleUpdate = (changes: Changes): void => {
    this.changed ||= Object.values(changes).some((clients) =>
      clients.includes(this.awareness.clientID),
    );
    if (!this.sending) {
      void this.sendStates();
    }
  };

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
    const update = encodeAwarenessUpdate(
      this.awareness,
      [this.awareness.clientID],
      states,
    );
    await this.context.client.append(this.log, encodeEntry([update]), {
      signal,
    });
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
  private applyPage({ entries }: Page): void {
    const oldestMillis =
      (entries.at(-1)?.timestampMillis ?? 0) - outdatedTimeout;
    for (const { timestampMillis, data } of entries) {
      try {
        for (const update of timestampMillis > oldestMillis
          ? decodeEntry(data)
          : []) {
          applyAwarenessUpdate(this.awareness, update, this.context.origin);
        }
      } catch (error) {
        this.context.onError(toError(error));
      }
    }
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
    const others = [...awareness.meta.keys()].filter(
      (client) => client !== awareness.clientID,
    );
    removeAwarenessStates(awareness, others, this.context.origin);
    // With their clock values, the next connection would ignore their current states.
    others.forEach((client) => awareness.meta.delete(client));
  }
}
