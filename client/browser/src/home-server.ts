import type { Connection } from "./connection.js";
import { dialServers } from "./dial.js";
import { sleep } from "./timing.js";

const FIRST_DELAY_MILLIS = 30_000;
const MAX_DELAY_MILLIS = 480_000;
const DIAL_TIMEOUT_MILLIS = 8000;

/**
 * The server that a client chose at random. Returning to it after a failover keeps the servers' loads
 * even. See journal/browser-tabs.md.
 */
export class HomeServer {
  private delayMillis = FIRST_DELAY_MILLIS;
  private returnedMillis = -Infinity;

  constructor(private readonly url: string) {}

  /** Resolves to a connection to this server once it is ready, or to undefined when `current` has closed. */
  async awaitReturn(current: Connection): Promise<Connection | undefined> {
    const { signal } = current;
    // The delay keeps growing while the server fails again soon after each return.
    if (performance.now() - this.returnedMillis > MAX_DELAY_MILLIS) {
      this.delayMillis = FIRST_DELAY_MILLIS;
    }
    while (current.url !== this.url && !signal.aborted) {
      await sleep(this.delayMillis * (1 + Math.random()), signal);
      this.delayMillis = Math.min(2 * this.delayMillis, MAX_DELAY_MILLIS);
      const home = await dialServers([this.url], {
        timeoutMillis: DIAL_TIMEOUT_MILLIS,
        timeoutFactor: 1,
        signal,
      }).catch(() => undefined);
      // A large transfer would start again on the new connection.
      if (home && (await isReady(home, signal)) && !current.isTransferring()) {
        this.returnedMillis = performance.now();
        return home;
      }
      home?.close("the attempt was cancelled");
    }
    await current.closed;
    return undefined;
  }
}

/** A server also greets while it is cut off from its cluster, or has yet to rejoin its shards. */
async function isReady(
  connection: Connection,
  signal: AbortSignal,
): Promise<boolean> {
  const response = await connection
    .sendRequest({ method: "GET", target: "/ready" }, signal)
    .catch(() => undefined);
  return response?.status === 200 && connection.isOpen();
}
