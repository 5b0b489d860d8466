import { OutcomeUnknownError } from "@gemlog/client";
import { afterAll, beforeAll, expect, test } from "vitest";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { readTexts } from "./workload.js";

const LOG = "chat";
const CONCURRENCY = 50;

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_HTTP_DRAIN_DELAY: "0s" });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

/** Returns the status. Without `body`, the append has no entry. */
async function appendAsProducer(
  id: string,
  sequence: number,
  body?: string,
): Promise<number> {
  const headers = {
    "content-type": "application/octet-stream",
    "producer-id": id,
    "producer-epoch": "1",
    "producer-seq": String(sequence),
  };
  const query = body ? "" : "?format=length-prefixed";
  return (
    await fetch(`${url}/v1/stream/${LOG}${query}`, {
      method: "POST",
      headers,
      body,
    })
  ).status;
}

async function registerProducers(prefix: string, count: number): Promise<void> {
  for (let start = 0; start < count; start += CONCURRENCY) {
    const statuses = Array.from({ length: CONCURRENCY }, (_, index) =>
      appendAsProducer(`${prefix}-${start + index}`, 0),
    );
    expect(new Set(await Promise.all(statuses))).toEqual(new Set([204]));
  }
}

test("a log evicts all but its newest clients, and no append is lost or doubled", async () => {
  const idleClient = openClient(url);

  /** Stores `text` without a response. The result brings the client online, and returns the outcome. */
  async function appendAndDisconnect(text: string) {
    const { client, proxy } = await openProxiedClient(url);
    proxy.injectFault("drop-response");
    const append = client.append(LOG, text);
    await pollValue(() => readTexts(idleClient, LOG)).toContain(text);
    proxy.setOnline(false);
    return () => {
      proxy.setOnline(true);
      return append;
    };
  }

  await idleClient.append(LOG, "idle");
  expect(await appendAsProducer("stock", 0, "stock")).toBe(200);
  const resumeOldClient = await appendAndDisconnect("old");
  await registerProducers("early", 2000);
  await idleClient.append(LOG, "middle");
  const resumeRecentClient = await appendAndDisconnect("recent");
  await registerProducers("late", 4000);

  await expect(resumeOldClient()).rejects.toThrow(OutcomeUnknownError);
  await resumeRecentClient();
  await idleClient.append(LOG, "continued");
  expect(await appendAsProducer("stock", 0, "stock")).toBe(204);
  expect(await readTexts(idleClient, LOG)).toEqual([
    "idle",
    "stock",
    "old",
    "middle",
    "recent",
    "continued",
  ]);
}, 120_000);
