import type { Connection } from "./connection.js";
import { addAbortListener, getFailoverDelayMillis } from "./timing.js";

/** How long a write keeps the standby connection open. */
const STANDBY_TIMEOUT_MILLIS = 300_000;
/** A balancer may lead several attempts to the server in use, or to its zone or host. */
const ATTEMPTS_PER_ROUND = 3;
/** All clients of a failed server would otherwise connect at once. */
const MAX_REOPEN_DELAY_MILLIS = 2000;
const FIRST_ROUND_INTERVAL_MILLIS = 1000;
const MAX_ROUND_INTERVAL_MILLIS = 300_000;
/** A server that lacks connections closes a standby one sooner, which counts as a failed round. */
const MIN_STABLE_MILLIS = 30_000;
/** Such a handshake suggests an overload, in which other tabs still lack their first connection. */
const SLOW_HANDSHAKE_MILLIS = 1000;
const OVERLOAD_DELAY_MILLIS = 15_000;

/** Returns a new connection, preferably to another server than that of `main`, or throws. */
export type StandbyDialer = (
  main: Connection,
  attemptIndex: number,
) => Promise<Connection>;

/**
 * The second connection of a client that writes or follows a log. It leads to another server, which
 * watches the first one, and carries only hedges. See journal/server-watches.md.
 */
export class Standby {
  private main?: Connection;
  private connection?: Connection;
  private round?: Promise<void>;
  private nextRoundMillis = 0;
  private roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
  private usedMillis = -Infinity;
  private followerCount = 0;
  private hasFailedOver = false;
  private roundTimer?: ReturnType<typeof setTimeout>;
  private idleTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly dial: StandbyDialer,
    private readonly lifetime: AbortSignal,
  ) {
    addAbortListener(lifetime, () => {
      clearTimeout(this.roundTimer);
      this.closeConnection();
    });
  }

  /** Must follow each change of the connection in use. */
  setMainConnection(main: Connection): void {
    this.main = main;
    if (main.getRoundTripMillis() >= SLOW_HANDSHAKE_MILLIS) {
      this.nextRoundMillis =
        performance.now() + OVERLOAD_DELAY_MILLIS * (1 + Math.random());
    }
    this.scheduleRound();
  }

  /** Counts a subscription that has got its first page, until `signal` aborts. */
  addFollower(signal: AbortSignal): void {
    this.followerCount++;
    addAbortListener(signal, () => this.followerCount--);
    this.scheduleRound();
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
    this.roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
    this.hasFailedOver = true;
    clearTimeout(this.idleTimer);
    clearTimeout(this.roundTimer);
    this.roundTimer = undefined;
    return connection;
  }

  /** Records a write on `main`. Resolves once a connection is open, or none can be opened now. */
  async openConnection(main: Connection): Promise<void> {
    this.usedMillis = performance.now();
    if (this.usedMillis >= this.nextRoundMillis) {
      this.startRound(main);
    }
    await this.round;
  }

  /** Only a client's first round starts at once, since the next entry may fall into a pause. */
  private scheduleRound(): void {
    const { main } = this;
    if (
      !main?.isOpen() ||
      !main.supportsWatches() ||
      this.findConnection(main) ||
      this.round ||
      this.roundTimer !== undefined ||
      this.followerCount === 0
    ) {
      return;
    }
    if (this.nextRoundMillis === 0 && !this.hasFailedOver) {
      return this.startRound(main);
    }
    this.roundTimer = setTimeout(
      () => {
        this.roundTimer = undefined;
        this.startRound(this.main!);
      },
      Math.max(0, this.nextRoundMillis - performance.now()) +
        getFailoverDelayMillis(MAX_REOPEN_DELAY_MILLIS),
    );
  }

  private startRound(main: Connection): void {
    if (main.isOpen() && !this.findConnection(main)) {
      this.round ??= this.runRound(main).finally(() => {
        this.round = undefined;
        this.scheduleRound();
      });
    }
  }

  private async runRound(main: Connection): Promise<void> {
    this.closeConnection();
    for (let count = 0; count < ATTEMPTS_PER_ROUND; count++) {
      const dialed = await this.dial(main, count).catch(() => undefined);
      if (!dialed || this.lifetime.aborted) {
        dialed?.close("the client is closed");
        break;
      }
      // The client may have moved meanwhile.
      const current = this.main ?? main;
      if (dialed.sharesServerWith(current)) {
        dialed.close("the standby connection leads to the server in use");
        continue;
      }
      this.useConnection(dialed, current);
      if (!dialed.sharesDomainWith(current)) {
        break;
      }
    }
    this.nextRoundMillis = performance.now() + this.roundIntervalMillis;
    this.roundIntervalMillis = Math.min(
      4 * this.roundIntervalMillis,
      MAX_ROUND_INTERVAL_MILLIS,
    );
  }

  private useConnection(connection: Connection, main: Connection): void {
    this.connection?.closeGracefully("another standby connection is open");
    clearTimeout(this.idleTimer);
    this.connection = connection;
    connection.watchServer(main);
    void this.reopenWhenClosed(connection);
    this.closeWhenIdle();
  }

  private async reopenWhenClosed(connection: Connection): Promise<void> {
    const openedMillis = performance.now();
    await connection.closed;
    if (performance.now() - openedMillis >= MIN_STABLE_MILLIS) {
      this.roundIntervalMillis = FIRST_ROUND_INTERVAL_MILLIS;
    }
    this.scheduleRound();
  }

  private closeWhenIdle(): void {
    const delayMillis =
      this.followerCount > 0
        ? STANDBY_TIMEOUT_MILLIS
        : this.usedMillis + STANDBY_TIMEOUT_MILLIS - performance.now();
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
