import type { Connection } from "./connection.js";
import { addAbortListener } from "./timing.js";

/** A client that has neither written nor received a new entry for this long closes its standby connection. */
export const STANDBY_TIMEOUT_MILLIS = 300_000;
/** A balancer may lead several attempts to the server in use. */
const ATTEMPTS_PER_ROUND = 3;
/** One edit would otherwise make all viewers of a large room connect at once. */
const MAX_VIEWER_DELAY_MILLIS = 2000;
const FIRST_ROUND_INTERVAL_MILLIS = 1000;
const MAX_ROUND_INTERVAL_MILLIS = 300_000;

/** Returns a new connection, preferably to another server than that of `main`, or throws. */
export type StandbyDialer = (main: Connection) => Promise<Connection>;

/**
 * The second connection of a client that writes, or follows a log that changes. It leads to another
 * server, which watches the first one, and carries only hedges.
 */
export class Standby {
  private connection?: Connection;
  private round?: Promise<void>;
  private nextRoundMillis = 0;
  private roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
  private usedMillis = 0;
  private viewerTimer?: ReturnType<typeof setTimeout>;
  private idleTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly dial: StandbyDialer,
    private readonly lifetime: AbortSignal,
  ) {
    addAbortListener(lifetime, () => {
      clearTimeout(this.viewerTimer);
      this.closeConnection();
    });
  }

  /** Returns the open connection, unless the client has since moved to its server. */
  findConnection(main: Connection): Connection | undefined {
    if (this.connection?.sharesServerWith(main)) {
      this.closeConnection();
    }
    if (!this.connection?.isOpen()) {
      return undefined;
    }
    this.connection.watchServer(main);
    return this.connection;
  }

  /** Hands over the connection, to replace `main`. */
  takeConnection(main: Connection): Connection | undefined {
    const connection = this.findConnection(main);
    this.connection = undefined;
    this.nextRoundMillis = 0;
    clearTimeout(this.idleTimer);
    return connection;
  }

  /** Records a new entry on `main`, and opens a connection after a random delay. */
  recordDelivery(main: Connection): void {
    this.usedMillis = performance.now();
    if (
      main.supportsWatches() &&
      !this.findConnection(main) &&
      this.usedMillis >= this.nextRoundMillis
    ) {
      this.viewerTimer ??= setTimeout(() => {
        this.viewerTimer = undefined;
        void this.openConnection(main);
      }, Math.random() * MAX_VIEWER_DELAY_MILLIS);
    }
  }

  /** Records a write on `main`. Resolves once a connection is open, or none can be opened now. */
  async openConnection(main: Connection): Promise<void> {
    this.usedMillis = performance.now();
    if (
      main.isOpen() &&
      !this.findConnection(main) &&
      this.usedMillis >= this.nextRoundMillis
    ) {
      this.round ??= this.runRound(main).finally(
        () => (this.round = undefined),
      );
    }
    await this.round;
  }

  private async runRound(main: Connection): Promise<void> {
    this.closeConnection();
    for (let count = 0; count < ATTEMPTS_PER_ROUND; count++) {
      this.connection = await this.dial(main).catch(() => undefined);
      if (!this.connection || this.lifetime.aborted) {
        this.closeConnection();
        break;
      }
      if (this.findConnection(main)) {
        this.roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
        this.closeWhenIdle();
        break;
      }
    }
    this.nextRoundMillis = performance.now() + this.roundIntervalMillis;
    this.roundIntervalMillis = Math.min(
      4 * this.roundIntervalMillis,
      MAX_ROUND_INTERVAL_MILLIS,
    );
  }

  private closeWhenIdle(): void {
    const delayMillis =
      this.usedMillis + STANDBY_TIMEOUT_MILLIS - performance.now();
    if (delayMillis > 0) {
      this.idleTimer = setTimeout(() => this.closeWhenIdle(), delayMillis);
    } else {
      this.closeConnection();
    }
  }

  private closeConnection(): void {
    clearTimeout(this.idleTimer);
    this.connection?.close("the standby connection is not needed");
    this.connection = undefined;
  }
}
