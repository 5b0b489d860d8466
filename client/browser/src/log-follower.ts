import type { Connection } from "./connection.js";
import { hasCode, TrimmedError } from "./errors.js";
import {
  createReadRequest,
  parseEvents,
  type HttpRequest,
} from "./http-api.js";
import type { Requester } from "./requester.js";
import { addAbortListener, sleep } from "./timing.js";
import type { Entry, LogAddress, Page, StartPosition } from "./types.js";

/** Limits the rate of live reads that the server ends at once. */
const MIN_READ_INTERVAL_MILLIS = 50;

/**
 * Follows one log through consecutive live reads. On a new connection it reads its last entry again,
 * because a cluster that was rolled back may have given that number to another entry.
 */
export class LogFollower {
  private readonly controller = new AbortController();
  private lastEntry?: Omit<Entry, "data">;
  /** Undefined before the first page. */
  private upToDate?: boolean;
  private logClosed = false;
  private connection?: Connection;
  /** Whether the current connection has yet to show {@link lastEntry}. */
  private verifying = false;

  constructor(
    private readonly requester: Requester,
    private readonly log: LogAddress,
    private position: StartPosition,
    private readonly onPage: (page: Page) => void,
  ) {}

  /** Resolves after the last page of a closed log. */
  async followLog(signal: AbortSignal): Promise<void> {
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
        createRequest: (connection) => this.createRequest(connection),
        onChunk: (chunk) => this.handleChunk(chunk),
        signal: this.controller.signal,
        background: this.upToDate !== undefined,
      });
    } catch (error) {
      if (hasCode(error, "offset-beyond-end") && this.upToDate !== undefined) {
        throw this.reportRollback();
      }
      if (!(this.verifying && error instanceof TrimmedError)) {
        throw error;
      }
      this.lastEntry = undefined;
      this.verifying = false;
    }
  }

  private createRequest(connection: Connection): HttpRequest {
    this.verifying ||=
      this.lastEntry !== undefined && connection !== this.connection;
    this.connection = connection;
    const from =
      this.verifying && this.lastEntry ? this.lastEntry.number : this.position;
    return createReadRequest(this.log, from, "sse");
  }

  private handleChunk(chunk: Uint8Array): void {
    try {
      this.controller.signal.throwIfAborted();
      this.handlePage(parseEvents(chunk));
    } catch (error) {
      this.controller.abort(error);
    }
  }

  private handlePage(page: Page): void {
    if (
      this.verifying &&
      page.entries.shift()?.timestampMillis !== this.lastEntry?.timestampMillis
    ) {
      throw this.reportRollback();
    }
    const lastEntry = page.entries.at(-1);
    if (lastEntry) {
      this.lastEntry = {
        number: lastEntry.number,
        timestampMillis: lastEntry.timestampMillis,
      };
      this.connection?.recordActivity();
    }
    const flagsChanged =
      page.upToDate !== this.upToDate || page.closed !== this.logClosed;
    this.verifying = false;
    this.position = page.nextEntryNumber;
    this.upToDate = page.upToDate;
    this.logClosed = page.closed;
    if (lastEntry || flagsChanged) {
      this.onPage(page);
    }
  }

  private reportRollback(): Error {
    return this.requester.connector.reportHistoryChange(
      `log=${JSON.stringify(this.log)} has lost entries before entryNumber=${JSON.stringify(this.position)}`,
    );
  }
}
