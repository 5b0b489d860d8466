import type { GemlogClient } from "../client.js";
import { RejectedError } from "../errors.js";

const STALL_MILLIS = 5000;

/** Explains a load or save that makes no progress, although the client reaches a server. */
export class StallMonitor {
  error?: Error;
  private progressMark?: number;
  private timer?: ReturnType<typeof setTimeout>;
  /** Why the client last left a server during this wait. */
  private lastFailure?: Error;

  constructor(
    private readonly client: GemlogClient,
    private readonly log: string,
    private readonly onStall: () => void,
  ) {}

  /** `progressMark` changes with each progress, and is undefined while nothing is awaited. */
  recordState(progressMark: number | undefined): void {
    if (progressMark !== this.progressMark) {
      this.progressMark = progressMark;
      this.error = this.lastFailure = undefined;
      clearTimeout(this.timer);
      this.timer = undefined;
      if (progressMark !== undefined) {
        this.scheduleCheck();
      }
    }
  }

  recordFailure(error: Error | undefined): void {
    this.lastFailure = error ?? this.lastFailure;
  }

  private scheduleCheck(): void {
    this.timer = setTimeout(() => void this.checkStall(), STALL_MILLIS);
  }

  private async checkStall(): Promise<void> {
    const { timer } = this;
    // The aborted signal refuses to wait for a connection.
    const connection = await this.client
      .getConnection(AbortSignal.abort())
      .catch(() => undefined);
    if (timer !== this.timer) {
      return;
    }
    if (connection?.isTransferring()) {
      return this.scheduleCheck();
    }
    const cause = this.lastFailure;
    this.error = new RejectedError(
      "unavailable",
      `the servers of log=${this.log} have not answered for over ${STALL_MILLIS / 1000} s${cause ? `; the last failure was ${cause.message}` : ""}`,
    );
    this.onStall();
  }
}
