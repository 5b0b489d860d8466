import { hasCode } from "./errors.js";
import { formatTarget, parseEvents } from "./http-api.js";
import { checkOptions } from "./options.js";
import { createReadRequest } from "./read-request.js";
import type { Requester } from "./requester.js";
import { addAbortListener, sleep } from "./timing.js";
import type { Connection } from "./connection.js";
import type {
  LogAddress,
  Page,
  StartPosition,
  SubscribeOptions,
} from "./types.js";

/** Limits the rate of live reads that the server ends at once. */
const MIN_READ_INTERVAL_MILLIS = 50;

/** Follows one log through consecutive live reads, each from the cursor of the previous page. */
export class LogFollower {
  private readonly controller = new AbortController();

  /** Undefined before the first page. */
  private upToDate?: boolean;
  private logClosed = false;
  private connection?: Connection;
  private position: StartPosition;
  /** Applies until the first entry. */
  private since?: number;

  constructor(
    private readonly requester: Requester,
    private readonly log: LogAddress,
    private readonly options: SubscribeOptions,
  ) {
    this.position = options.from ?? "start";
    this.since = options.since;
  }

  /** Resolves after the last page of a closed log. */
  async followLog(signal: AbortSignal): Promise<void> {
    checkOptions("subscribe", this.options, [
      "from",
      "since",
      "createdAfter",
      "onPage",
      "onError",
    ]);
    addAbortListener(signal, (reason) => this.controller.abort(reason));
    while (!this.logClosed) {
      await Promise.all([
        this.readLive(),
        sleep(MIN_READ_INTERVAL_MILLIS, signal),
      ]);
    }
  }

  private async readLive(): Promise<void> {
    try {
      await this.requester.fetchSuccess({
        createRequest: (connection) => {
          this.connection = connection;
          return createReadRequest(
            this.log,
            {
              from: this.position,
              since: this.since,
              createdAfter: this.options.createdAfter,
            },
            "sse",
          );
        },
        onChunk: (chunk) => this.handleChunk(chunk),
        signal: this.controller.signal,
      });
    } catch (error) {
      throw hasCode(error, "history-changed", "offset-beyond-end") &&
        this.upToDate !== undefined
        ? this.requester.connector.reportHistoryChange(
            `log=${JSON.stringify(this.log)} has lost entries before ${JSON.stringify(this.position)}`,
          )
        : error;
    }
  }

  private readonly probeCluster = () =>
    void this.requester
      .fetchResponse({
        createRequest: () => ({
          method: "HEAD",
          target: formatTarget(this.log),
        }),
        signal: this.controller.signal,
      })
      .catch(() => {}); // The live read reports any error.

  private handleChunk(chunk: Uint8Array): void {
    try {
      this.controller.signal.throwIfAborted();
      this.handlePage(parseEvents(chunk));
    } catch (error) {
      this.controller.abort(error);
    }
  }

  private handlePage(page: Page): void {
    const hasEntries = page.entries.length > 0;
    if (hasEntries) {
      this.since = undefined;
    }
    // Every open tab renews its awareness state, so that is no sign of a user.
    if (typeof this.log === "string" && this.connection) {
      const { standby } = this.requester.connector;
      this.connection.probeCluster = this.probeCluster;
      if (this.upToDate === undefined) {
        standby.addFollower(this.controller.signal);
      }
      if (hasEntries) {
        this.connection.recordActivity();
      }
    }
    const flagsChanged =
      page.upToDate !== this.upToDate || page.closed !== this.logClosed;
    this.position = { cursor: page.cursor };
    this.upToDate = page.upToDate;
    this.logClosed = page.closed;
    if (hasEntries || flagsChanged) {
      this.options.onPage(page);
    }
  }
}
