import type { GemlogClient } from "@gemlog/client";
import { afterAll, beforeAll, beforeEach, expect, test } from "vitest";
import type { Head } from "../../client/browser/src/messages.js";
import { openClient, openProxiedClient } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { isAppend, type Fault } from "./fault-proxy.js";
import { readTexts } from "./workload.js";

let cluster: Cluster;
let url: string;
let client: GemlogClient;

beforeAll(async () => {
  cluster = await Cluster.start({});
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

beforeEach(() => {
  client = openClient(url);
});

const isWrite = (head: Head) => head[":method"] !== "GET";
const isRegistration = (head: Head) => head["producer-seq"] === "0";

/**
 * Runs `call`, of which the first request that `matches` has `fault`. The result delivers a held
 * request on a live connection, as a server does that was cut off from its cluster.
 */
async function runWithFault<T>(
  call: (faultyClient: GemlogClient) => Promise<T>,
  matches = isWrite,
  fault: Fault = "hold-request",
) {
  const { client: faultyClient, proxy } = await openProxiedClient(url);
  proxy.injectFault(fault, matches);
  const result = await call(faultyClient);
  expect(proxy.injectedCount).toBe(1);
  return { result, deliverDuplicate: () => proxy.releaseRequests() };
}

async function readVersion(log: string): Promise<string | undefined> {
  const snapshot = await client.getSnapshot(log, { name: "v" });
  return snapshot && new TextDecoder().decode(snapshot.data);
}

test.each([
  { request: "registration", hasPredecessor: false },
  { request: "registration", hasPredecessor: true },
  { request: "append", hasPredecessor: false },
])(
  "a late $request does not recreate a deleted log, with hasPredecessor=$hasPredecessor",
  async ({ request, hasPredecessor }) => {
    const log = `${request}-${hasPredecessor}`;
    if (hasPredecessor) {
      await client.append(log, "old");
      await client.delete(log);
    }

    const { deliverDuplicate } = await runWithFault(
      (writer) => writer.append(log, "a"),
      request === "append" ? isAppend : isRegistration,
    );
    expect(await readTexts(client, log)).toEqual(["a"]);
    await client.delete(log);

    await deliverDuplicate();

    expect(await client.list(log)).toEqual([]);
  },
);

test("a late fork does not recreate its deleted target", async () => {
  await client.append("fork-source", "a");
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.fork("fork-source", "fork-target"),
  );
  await client.delete("fork-target");

  await deliverDuplicate();

  expect(await client.list("fork-target")).toEqual([]);
});

test("a late putSnapshot does not restore a discarded version", async () => {
  await client.append("put", "a");
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.putSnapshot("put", 1, "secret", { name: "v" }),
  );
  await client.discardSnapshot("put", { name: "v" });

  await deliverDuplicate();

  expect(await readVersion("put")).toBeUndefined();
});

test("a late discardSnapshot spares a later version with its name and position, in a closed log", async () => {
  await client.append("discard", "a");
  await client.closeLog("discard");
  await client.putSnapshot("discard", 1, "first", { name: "v" });
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.discardSnapshot("discard", { name: "v", at: 1 }),
  );
  await client.putSnapshot("discard", 1, "second", { name: "v" });

  await deliverDuplicate();

  expect(await readVersion("discard")).toBe("second");
});

test("a late discardSnapshot of an absent version spares a later one", async () => {
  await client.append("absent", "a");
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.discardSnapshot("absent", { name: "v", at: 1 }),
  );
  await client.putSnapshot("absent", 1, "later", { name: "v" });
  await deliverDuplicate();
  expect(await readVersion("absent")).toBe("later");
});

test("a late setRetention does not replace a later one", async () => {
  await client.append("retention", "a");
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.setRetention("retention", { entries: 1 }),
  );
  await client.setRetention("retention", {});

  await deliverDuplicate();

  const response = await fetch(`${url}/v1/stream/retention`, {
    method: "HEAD",
  });
  expect(response.status).toBe(200);
  expect(response.headers.get("gemlog-retain-entries")).toBeNull();
});

test("a late fence does not fence its caller", async () => {
  const { result: writerEpoch, deliverDuplicate } = await runWithFault(
    (writer) => writer.fence("fence"),
  );
  await deliverDuplicate();
  await client.append("fence", "a", { writerEpoch });
});

test("a late setQuota does not replace a later one", async () => {
  const { deliverDuplicate } = await runWithFault((writer) =>
    writer.tenants.setQuota("quota/", { maxLogs: 0 }),
  );
  await client.tenants.setQuota("quota/", {});

  await deliverDuplicate();

  const { limits } = await client.tenants.getUsage("quota/");
  expect(limits.maxLogs).toBeNull();
});

test.each<{ method: string; call: (writer: GemlogClient) => Promise<unknown> }>(
  [
    {
      method: "discardSnapshot",
      call: (writer) => writer.discardSnapshot("lost", { name: "v", at: 1 }),
    },
    {
      method: "setRetention",
      call: (writer) => writer.setRetention("lost", {}),
    },
    {
      method: "setQuota",
      call: (writer) => writer.tenants.setQuota("lost/", { maxLogs: 1 }),
    },
  ],
)("$method succeeds after the loss of its response", async ({ call }) => {
  await client.append("lost", "a");
  await client.putSnapshot("lost", 1, "first", { name: "v" });
  await runWithFault(call, isWrite, "drop-response");
});

test("concurrent changes of one log all succeed", async () => {
  await client.append("concurrent", "a");
  const names = ["a", "b", "c", "d", "e", "f"];
  await Promise.all(
    names.map(async (name) => {
      await client.putSnapshot("concurrent", 1, "first", { name });
      await client.discardSnapshot("concurrent", { name });
      await client.setRetention("concurrent", { entries: 10 });
      await client.putSnapshot("concurrent", 1, "second", { name });
    }),
  );
  expect(await client.listSnapshots("concurrent")).toMatchObject(
    names.map((name) => ({ name, sizeBytes: "second".length })),
  );
  const epochs = await Promise.all(names.map(() => client.fence("concurrent")));
  expect(new Set(epochs).size).toBe(names.length);
});
