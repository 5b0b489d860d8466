import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { compareSnapshots, type LogView, type Snapshot } from "./model.js";

export interface HttpRequest {
  method: string;
  /** The path and query after `/v1/`. */
  path: string;
  headers?: Record<string, string>;
  body?: string;
}

export interface Answer {
  /** OK, UNKNOWN, UNAVAILABLE, or the status and code of a refusal, such as "410 trimmed". */
  result: string;
  headers: Headers;
  text: string;
}

export interface Entry {
  number: number;
  timestampMillis: number;
  base64: string;
}

export const OK = "ok";
export const UNKNOWN = "unknown";
export const UNAVAILABLE = "unavailable";

/** Only turns a hang into a failure with a trace. */
const WAIT_TIMEOUT_MILLIS = 180_000;
const POLL_INTERVAL_MILLIS = 100;

/** Every digest of longer data is longer too. */
export const MAX_PLAIN_LENGTH = 20;

/** Returns short data itself, and otherwise its start with a hash. */
export function computeDigest(data: string): string {
  return data.length <= MAX_PLAIN_LENGTH
    ? data
    : data.slice(0, 10) + createHash("sha1").update(data).digest("base64");
}

/** Repeats `attempt` until it returns a value. */
export async function waitForValue<T>(
  description: string,
  attempt: () => Promise<T | undefined>,
): Promise<T> {
  const deadline = performance.now() + WAIT_TIMEOUT_MILLIS;
  for (;;) {
    const value = await attempt();
    if (value !== undefined) {
      return value;
    }
    assert(performance.now() < deadline, `timeout of ${description}`);
    await sleep(POLL_INTERVAL_MILLIS);
  }
}

/** Sends requests to the servers at `urls` in turn. */
export class HttpClient {
  private requestCount = 0;

  constructor(private readonly urls: string[]) {}

  /** Skips a server that refuses the connection. */
  async sendOnce(
    request: HttpRequest,
    attemptCount = this.urls.length,
  ): Promise<Answer> {
    const { path, ...init } = request;
    const url = this.urls[this.requestCount++ % this.urls.length];
    try {
      const response = await fetch(`${url}/v1/${path}`, init);
      const text = await response.text();
      const { headers } = response;
      return { result: parseResult(response, text), headers, text };
    } catch (error) {
      const { cause } = error as { cause?: { code?: string } };
      return cause?.code === "ECONNREFUSED" && attemptCount > 1
        ? this.sendOnce(request, attemptCount - 1)
        : { result: UNKNOWN, headers: new Headers(), text: String(cause) };
    }
  }

  /** Repeats a request that is safe to repeat, until it succeeds or is refused. */
  sendUntilAnswered(request: HttpRequest): Promise<Answer> {
    return waitForValue(`${request.method} ${request.path}`, async () => {
      const answer = await this.sendOnce(request);
      return [UNKNOWN, UNAVAILABLE].includes(answer.result)
        ? undefined
        : answer;
    });
  }

  async getText(path: string): Promise<string> {
    const answer = await this.sendUntilAnswered({ method: "GET", path });
    assert.equal(answer.result, OK, `GET ${path}: ${answer.text}`);
    return answer.text;
  }

  async getJson<T>(path: string): Promise<T> {
    return JSON.parse(await this.getText(path));
  }

  /** Returns undefined for an absent log. `logStart` is read after the entries, and 0.3.0 has none. */
  async readLog(
    name: string,
  ): Promise<
    { view: LogView; entries: Entry[]; logStart: string | null } | undefined
  > {
    const path = `stream/${name}`;
    const send = (method: string, path: string) =>
      this.sendUntilAnswered({ method, path });
    const read = await send("GET", `${path}?format=entries&paged=false`);
    const [head, listing] = await Promise.all([
      send("HEAD", path),
      send("GET", `snapshots/${name}`),
    ]);
    const results = [read.result, head.result, listing.result].join();
    if (/^((404( not-found)?|410( deleted)?)(,|$))+$/.test(results)) {
      return undefined;
    }
    assert.equal(results, [OK, OK, OK].join(), `reads of ${name}: ${results}`);
    const entries: Entry[] = JSON.parse(read.text);
    const lastNumber = parseNextOffset(read);
    entries.forEach(({ number }, index) =>
      assert.equal(number, lastNumber + 1 - entries.length + index),
    );
    const snapshots = await Promise.all(
      (JSON.parse(listing.text) as Snapshot[]).map(
        async ({ name: version = "", entryNumber, confirmed }) => {
          const query = version ? `name=${version}` : `at=${entryNumber}`;
          const data = await this.getText(`snapshot/${name}?${query}`);
          return { name: version, entryNumber, confirmed, data };
        },
      ),
    );
    const view = {
      createdAfter: Number(head.headers.get("gemlog-created-after")),
      lastNumber,
      entries: entries.map(({ base64 }) =>
        computeDigest(JSON.parse(Buffer.from(base64, "base64").toString())),
      ),
      snapshots: snapshots.sort(compareSnapshots),
      retainEntries: Number(head.headers.get("gemlog-retain-entries")),
      retainSeconds: Number(head.headers.get("gemlog-retain-seconds")),
      ttlSeconds: Number(head.headers.get("stream-ttl")),
    };
    return { view, entries, logStart: listing.headers.get("gemlog-log-start") };
  }

  /** Returns once every server applies `limits`, such as "maxLogs=0", or no quota if that is empty. */
  async setQuota(prefix: string, limits: string): Promise<void> {
    const path = `quota?prefix=${prefix}`;
    await waitForValue(`the quota of ${prefix}`, async () => {
      const { version } = await this.getJson<{ version: string }>(path);
      const { result, text } = await this.sendOnce({
        method: limits ? "PUT" : "DELETE",
        path: `${path}&version=${version}${limits && `&${limits}`}`,
      });
      assert(
        [OK, UNKNOWN, UNAVAILABLE, "412 version-changed"].includes(result),
        text,
      );
      return result === OK && JSON.parse(text).unconfirmedServers.length === 0
        ? true
        : undefined;
    });
  }
}

/** Returns the entry number of the answer's position. */
export function parseNextOffset({ headers }: Answer): number {
  return Number(headers.get("stream-next-offset")!.split("_")[1]);
}

function parseResult({ ok, status }: Response, text: string): string {
  if (ok || status === 503 || status === 504) {
    return ok ? OK : status === 503 ? UNAVAILABLE : UNKNOWN;
  }
  return text ? `${status} ${JSON.parse(text).code}` : `${status}`;
}
