import type { Connection, Hello } from "./connection.js";
import {
  awaitServerInFirefox,
  dialServers,
  haveSeparateHosts,
} from "./dial.js";
import { checkInteger, RejectedError, toError } from "./errors.js";
import { HomeServer } from "./home-server.js";
import { Standby } from "./standby.js";
import {
  getBackoffMillis,
  getFailoverDelayMillis,
  raceAbort,
  sleep,
} from "./timing.js";
import type { ClientStatus } from "./types.js";

/** A browser has one handshake at a time with a host and port, where a paused server blocks others. */
const SHARED_HOST_DIAL_TIMEOUT_MILLIS = 1000;
/** An overloaded server would otherwise complete only handshakes that have been abandoned. */
const SEPARATE_HOSTS_DIAL_TIMEOUT_MILLIS = 4000;
/** After many failures, Chromium delays a handshake by up to 5 s. */
const MAX_DIAL_TIMEOUT_MILLIS = 8000;
const FAILURES_BEFORE_POLLING = 3;
const LOSS_WINDOW_MILLIS = 30_000;
/** More losses than this within the window suggest that no server is at fault, so moving cannot help. */
const TOLERATED_LOSS_COUNT = 2;
const MAX_TIMEOUT_FACTOR = 16;
const MIN_DIAL_INTERVAL_MILLIS = 25;
/** The tabs of a crashed server would otherwise reconnect at once, and delay the others' saves. */
const MAX_ACTIVE_DIAL_DELAY_MILLIS = 300;
const MAX_IDLE_DIAL_DELAY_MILLIS = 1000;
/** In addition to two round trips. */
const STANDBY_PONG_TIMEOUT_MILLIS = 200;

/** Keeps one connection open, to whichever server of the original cluster works, until `lifetime` aborts. */
export class Connector {
  /** In the order of the next attempts, which is random so that the clients of a failed server spread. */
  private urls: readonly string[];
  private readonly firstDialTimeoutMillis: number;
  private readonly home: HomeServer;
  readonly standby: Standby;
  private connection?: Connection;
  /** Set just before `connection` is closed for its silence. */
  private replacement?: Connection;
  private readonly waiters = new Set<(connection: Connection) => void>();
  /** Aborting it ends the random delay after a loss. */
  private dialDelay?: AbortController;
  private knownCluster: Hello = {};
  private lossTimesMillis: number[] = [];

  constructor(
    urls: readonly string[],
    private readonly onStatus: (status: ClientStatus) => void,
    private readonly lifetime: AbortController,
  ) {
    checkInteger("urls.length", urls.length, 1);
    this.firstDialTimeoutMillis = haveSeparateHosts(urls)
      ? SEPARATE_HOSTS_DIAL_TIMEOUT_MILLIS
      : SHARED_HOST_DIAL_TIMEOUT_MILLIS;
    this.urls = shuffle(urls);
    this.home = new HomeServer(this.urls[0]!);
    this.standby = new Standby(
      (main, attemptIndex) => this.dialStandby(main, attemptIndex),
      lifetime.signal,
    );
    lifetime.signal.addEventListener("abort", () => {
      this.connection?.close("the client is closed");
      this.dialDelay?.abort();
    });
    void this.maintainConnection();
  }

  /** A caller that is not `urgent` lets the client delay its reconnection. */
  async getConnection(signal: AbortSignal, urgent = true): Promise<Connection> {
    if (this.connection?.isOpen()) {
      return this.connection;
    }
    if (urgent) {
      this.dialDelay?.abort();
    }
    let waiter: (connection: Connection) => void;
    const connected = new Promise<Connection>((resolve) =>
      this.waiters.add((waiter = resolve)),
    );
    return raceAbort(connected, signal).finally(() =>
      this.waiters.delete(waiter),
    );
  }

  /** Closes the client, so that nothing continues in another history, and returns the reason. */
  reportHistoryChange(evidence: string): Error {
    const error = new RejectedError(
      "history-changed",
      `the cluster was recreated or rolled back (${evidence}): discard stored entry numbers, and create a new client`,
    );
    this.lifetime.abort(error);
    return error;
  }

  private async maintainConnection(): Promise<void> {
    for (let failureCount = 0; !this.lifetime.signal.aborted;) {
      const timeoutFactor = this.getTimeoutFactor();
      const timeoutMillis = Math.min(
        this.firstDialTimeoutMillis * 2 ** failureCount,
        MAX_DIAL_TIMEOUT_MILLIS,
      );
      try {
        const connection = await dialServers(this.urls, {
          timeoutMillis,
          timeoutFactor,
          signal: this.lifetime.signal,
        });
        failureCount = 0;
        await Promise.all([
          this.useConnection(connection),
          sleep(MIN_DIAL_INTERVAL_MILLIS * timeoutFactor, this.lifetime.signal),
        ]);
      } catch (error) {
        // A browser queues the handshakes to one host and port behind that of a paused server.
        this.urls = rotateLeft(this.urls, 1);
        this.onStatus({ state: "offline", error: toError(error) });
        await sleep(getBackoffMillis(++failureCount), this.lifetime.signal);
        if (failureCount >= FAILURES_BEFORE_POLLING) {
          await awaitServerInFirefox(this.urls, this.lifetime.signal);
        }
      }
    }
  }

  /** Resolves when `connection`, or one that has replaced it, is lost. */
  private async useConnection(connection: Connection): Promise<void> {
    this.checkCluster(connection.url, await connection.hello);
    if (this.lifetime.signal.aborted) {
      return connection.close("the client is closed");
    }
    this.connection = connection;
    const dialDelay = (this.dialDelay = new AbortController());
    this.urls = rotateLeft(this.urls, this.urls.indexOf(connection.url) + 1);
    this.waiters.forEach((resolve) => resolve(connection));
    this.onStatus({ state: "connected", url: connection.url });
    connection.recordActivity();
    connection.onSilence = (reason, signal) =>
      void this.replaceSilentConnection(connection, reason, signal);
    this.standby.setMainConnection(connection);
    const homeConnection = await this.home.awaitReturn(connection);
    if (homeConnection) {
      connection.closeGracefully("the client has returned to its first server");
      return this.useConnection(homeConnection);
    }
    const error = await connection.closed;
    this.lossTimesMillis.push(performance.now());
    const standby = this.standby.takeConnection(connection);
    const next = this.replacement ?? standby;
    this.replacement = undefined;
    if (next !== standby) {
      standby?.close("a new connection has answered first");
    }
    if (next) {
      return this.useConnection(next);
    }
    this.onStatus({ state: "connecting", error });
    const maxDelayMillis = connection.isActive()
      ? MAX_ACTIVE_DIAL_DELAY_MILLIS
      : MAX_IDLE_DIAL_DELAY_MILLIS;
    await sleep(getFailoverDelayMillis(maxDelayMillis), dialDelay.signal);
  }

  /**
   * Leaves a silent server only once another has answered, or a round of attempts has failed. A
   * stall of all servers would otherwise make every tab reconnect. See journal/reconnection-storms.md.
   */
  private async replaceSilentConnection(
    silent: Connection,
    reason: string,
    signal: AbortSignal,
  ): Promise<void> {
    const standby = this.standby.findConnection(silent);
    const isStandbySilent = standby?.startSilenceTest();
    if (standby && (await answersPing(standby, signal))) {
      return signal.aborted ? undefined : silent.close(reason);
    }
    if (signal.aborted) {
      return;
    }
    this.onStatus({
      state: "connecting",
      error: new Error(`url=${silent.url}: ${reason}`),
    });
    const dialed = await dialServers(this.urls, {
      timeoutMillis: this.firstDialTimeoutMillis,
      timeoutFactor: this.getTimeoutFactor(),
      signal,
    }).catch(() => undefined);
    // A slow handshake suggests a shared stall, which is about to end at the silent server too.
    await sleep(dialed?.getRoundTripMillis() ?? 0, signal);
    if (!signal.aborted) {
      this.replacement = dialed?.isOpen() ? dialed : undefined;
      if (isStandbySilent?.()) {
        standby?.close("the standby connection is silent too");
      }
      return silent.close(reason);
    }
    dialed?.close("the attempt was cancelled");
    if (silent.isOpen()) {
      this.onStatus({ state: "connected", url: silent.url });
    }
  }

  private async dialStandby(
    main: Connection,
    attemptIndex: number,
  ): Promise<Connection> {
    const otherUrls = this.urls.filter((url) => url !== main.url);
    const connection = await dialServers(
      otherUrls.length > 0
        ? rotateLeft(otherUrls, attemptIndex % otherUrls.length)
        : this.urls,
      {
        timeoutMillis:
          this.firstDialTimeoutMillis + 4 * main.getRoundTripMillis(),
        timeoutFactor: this.getTimeoutFactor(),
        signal: this.lifetime.signal,
      },
    );
    this.checkCluster(connection.url, await connection.hello);
    return connection;
  }

  private checkCluster(url: string, hello: Hello): void {
    for (const field of ["bootstrapId", "clusterTag"] as const) {
      const expected = (this.knownCluster[field] ??= hello[field]);
      if (hello[field] !== undefined && hello[field] !== expected) {
        this.reportHistoryChange(
          `url=${url} has ${field}=${hello[field]} instead of ${expected}`,
        );
      }
    }
  }

  private getTimeoutFactor(): number {
    const windowStartMillis = performance.now() - LOSS_WINDOW_MILLIS;
    this.lossTimesMillis = this.lossTimesMillis.filter(
      (millis) => millis > windowStartMillis,
    );
    const excessCount = Math.max(
      0,
      this.lossTimesMillis.length - TOLERATED_LOSS_COUNT,
    );
    return Math.min(2 ** excessCount, MAX_TIMEOUT_FACTOR);
  }
}

/** A late pong counts only after the same time again, since it suggests a shared stall. */
async function answersPing(
  connection: Connection,
  signal: AbortSignal,
): Promise<boolean> {
  const startMillis = performance.now();
  const answered = await Promise.race([
    new Promise<boolean>((resolve) => connection.sendPing(() => resolve(true))),
    sleep(
      STANDBY_PONG_TIMEOUT_MILLIS + 2 * connection.getRoundTripMillis(),
      signal,
    ),
  ]);
  if (answered) {
    await sleep(performance.now() - startMillis, signal);
  }
  return answered === true;
}

function shuffle<T>(elements: readonly T[]): T[] {
  const remaining = [...elements];
  return elements.flatMap(() =>
    remaining.splice(Math.floor(Math.random() * remaining.length), 1),
  );
}

function rotateLeft<T>(elements: readonly T[], count: number): T[] {
  return [...elements.slice(count), ...elements.slice(0, count)];
}
