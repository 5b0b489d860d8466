import { Connection } from "./connection.js";
import { RejectedError } from "./errors.js";
import { raceAbort, sleep } from "./timing.js";

const FIRST_STAGGER_MILLIS = 100;
/** Applies with each late attempt, so that slow handshakes do not multiply on overloaded servers. */
const STAGGER_FACTOR = 4;
/** The staggers before that factor applies: one with up to 7 URLs, and one more for each doubling. */
const MAX_QUICK_STAGGERS = 5;
const POLL_INTERVAL_MILLIS = 1000;
const POLL_TIMEOUT_MILLIS = 4000;
/** A page's content security policy may permit only the WebSocket. */
const MAX_POLL_MILLIS = 60_000;

export interface DialOptions {
  timeoutMillis: number;
  /** Multiplies the timeouts of the open connection. */
  timeoutFactor: number;
  signal: AbortSignal;
}

/** In a page, `url` may be relative. */
export function formatSocketUrl(url: string): string {
  const base = typeof location === "undefined" ? undefined : location.href;
  const parsed = parseUrl(url, base);
  if (!parsed || !/^https?:$/.test(parsed.protocol)) {
    throw new RejectedError(
      "invalid",
      `url=${url} is not an http: or https: URL`,
    );
  }
  return `${parsed.origin.replace("http", "ws")}${parsed.pathname.replace(/\/$/, "")}/v1/socket`;
}

/** Returns whether a handshake can reach another server while one with a paused server is open. */
export function haveSeparateHosts(urls: readonly string[]): boolean {
  const hosts = new Set(urls.map((url) => new URL(formatSocketUrl(url)).host));
  return hosts.size > 1 && hosts.size === urls.length;
}

/** Safari has `URL.canParse` only from version 17. */
function parseUrl(url: string, base?: string): URL | undefined {
  try {
    return new URL(url, base);
  } catch {
    return undefined;
  }
}

/**
 * Firefox delays each handshake with an address at which several have failed, by up to a minute. It
 * delays no plain request, so those wait for a server, which answers one at this path with 426.
 */
export async function awaitServerInFirefox(
  urls: readonly string[],
  signal: AbortSignal,
): Promise<void> {
  if (!globalThis.navigator?.userAgent.includes("Firefox")) {
    return;
  }
  const checkServer = async (url: string) => {
    const { status } = await fetch(formatSocketUrl(url).replace("ws", "http"), {
      signal: AbortSignal.timeout(POLL_TIMEOUT_MILLIS),
    });
    return status === 426 || Promise.reject(new Error(`status=${status}`));
  };
  const deadlineMillis = performance.now() + MAX_POLL_MILLIS;
  while (
    !signal.aborted &&
    performance.now() < deadlineMillis &&
    !(await Promise.any(urls.map(checkServer)).catch(() => false))
  ) {
    await sleep(POLL_INTERVAL_MILLIS * (1 + Math.random()), signal);
  }
}

/** Node.js has a WebSocket of its own only from version 22. */
async function loadSocketClass(): Promise<typeof WebSocket> {
  return globalThis.WebSocket ?? (await import("ws")).default;
}

/**
 * Returns the first connection that a server greets. The attempt at each of `urls` starts when the
 * one before has failed or is late, so that a paused server costs little and a slow link still works.
 */
export async function dialServers(
  urls: readonly string[],
  { timeoutMillis, timeoutFactor, signal }: DialOptions,
): Promise<Connection> {
  const Socket = await loadSocketClass();
  const connections: Connection[] = [];
  const attempts: Promise<Connection>[] = [];
  // A paused zone can hold several URLs in a row. Repeated losses suggest an overload instead.
  const quickCount =
    timeoutFactor > 1
      ? 1
      : Math.min(
          Math.max(1, Math.floor(Math.log2(urls.length)) - 1),
          MAX_QUICK_STAGGERS,
        );
  let winner: Connection | undefined;
  try {
    for (const url of urls) {
      signal.throwIfAborted();
      const connection = new Connection(
        url,
        new Socket(formatSocketUrl(url)),
        timeoutFactor,
      );
      const attempt = awaitHello(connection, timeoutMillis);
      connections.push(connection);
      attempts.push(attempt);
      const openCount = connections.filter((other) => other.isOpen()).length;
      const staggerMillis =
        FIRST_STAGGER_MILLIS *
        STAGGER_FACTOR ** Math.max(0, openCount - quickCount);
      const progress = [Promise.any(attempts), attempt, sleep(staggerMillis)];
      if (await Promise.race(progress).catch(() => undefined)) {
        break;
      }
    }
    winner = await raceAbort(Promise.any(attempts), signal);
    return winner;
  } catch (error) {
    throw error instanceof AggregateError
      ? new Error(
          `cannot connect: ${error.errors.map(({ message }: Error) => message).join("; ")}`,
        )
      : error;
  } finally {
    connections
      .filter((connection) => connection !== winner)
      .forEach((connection) => connection.close("the attempt was cancelled"));
  }
}

async function awaitHello(
  connection: Connection,
  timeoutMillis: number,
): Promise<Connection> {
  const timer = setTimeout(
    () =>
      connection.close(`the server did not answer within ${timeoutMillis} ms`),
    timeoutMillis,
  );
  await connection.hello.finally(() => clearTimeout(timer));
  return connection;
}
