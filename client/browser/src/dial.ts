import { Connection } from "./connection.js";
import { RejectedError } from "./errors.js";
import { raceAbort, sleep } from "./timing.js";

const STAGGER_MILLIS = 100;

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

/** Safari has `URL.canParse` only from version 17. */
function parseUrl(url: string, base?: string): URL | undefined {
  try {
    return new URL(url, base);
  } catch {
    return undefined;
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
      const progress = [Promise.any(attempts), attempt, sleep(STAGGER_MILLIS)];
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
