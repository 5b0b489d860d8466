import type { GemlogClient } from "@gemlog/client";
import { afterAll, beforeAll, beforeEach, expect, test } from "vitest";
import type { Head } from "../../client/browser/src/messages.js";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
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

const isWrite = (head: Head) => !["GET", "HEAD"].includes(head[":method"]!);

async function logExists(log: string): Promise<boolean> {
  return (await client.list(log)).includes(log);
}

async function findRetention(log: string): Promise<string | null> {
  const response = await fetch(`${url}/v1/stream/${log}`, { method: "HEAD" });
  return response.headers.get("gemlog-retain-entries");
}

/** Loses the response to `call`, and runs `undo` between its effect and its retry. */
async function runWithLostResponse<T>(
  call: (writer: GemlogClient) => Promise<T>,
  hasTakenEffect: () => Promise<boolean>,
  undo: () => Promise<unknown>,
): Promise<T> {
  const { client: writer, proxy } = await openProxiedClient(url);
  proxy.injectFault("drop-response", (head) => {
    if (isWrite(head)) {
      proxy.refuseConnections();
    }
    return isWrite(head);
  });
  const result = call(writer);
  await pollValue(hasTakenEffect).toBe(true);
  proxy.setOnline(false);
  await undo();
  proxy.setOnline(true);
  return result;
}

/** Holds the first write of `call`, which completes through a retry. The result delivers it. */
async function runWithLateAttempt(
  call: (writer: GemlogClient) => Promise<unknown>,
): Promise<() => Promise<void>> {
  const { client: writer, proxy } = await openProxiedClient(url);
  proxy.injectFault("hold-request", isWrite);
  await call(writer);
  expect(proxy.injectedCount).toBe(1);
  return () => proxy.releaseRequests();
}

test("a retried discardSnapshot spares the version that another client has stored since", async () => {
  const options = { name: "v" };
  await client.append("discard", "a");
  await client.putSnapshot("discard", 1, "old", options);
  await runWithLostResponse(
    (writer) => writer.discardSnapshot("discard", options),
    async () => !(await client.getSnapshot("discard", options)),
    () => client.putSnapshot("discard", 1, "newer", options),
  );
  expect(await client.getSnapshot("discard", options)).toMatchObject({
    sizeBytes: 5,
  });
});

test("a retried putSnapshot does not restore a discarded version", async () => {
  const options = { name: "v" };
  await client.append("put", "a");
  await runWithLostResponse(
    (writer) => writer.putSnapshot("put", 1, "secret", options),
    async () => !!(await client.getSnapshot("put", options)),
    () => client.discardSnapshot("put", options),
  );
  expect(await client.listSnapshots("put")).toEqual([]);
});

test("a retried setRetention does not replace a later one", async () => {
  await client.append("retention", "a");
  await runWithLostResponse(
    (writer) => writer.setRetention("retention", { entries: 2 }),
    async () => (await findRetention("retention")) === "2",
    () => client.setRetention("retention", {}),
  );
  expect(await findRetention("retention")).toBeNull();
});

test("a retried delete spares the successor of a log without entries", async () => {
  const createLog = () => fetch(`${url}/v1/stream/empty`, { method: "PUT" });
  await createLog();
  await runWithLostResponse(
    (writer) => writer.delete("empty"),
    async () => !(await logExists("empty")),
    createLog,
  );
  expect(await logExists("empty")).toBe(true);
});

test("a retried trim spares later entries", async () => {
  await client.append("trim", "a");
  await runWithLostResponse(
    (writer) => writer.trim("trim", 100),
    async () => (await readTexts(client, "trim")).length === 0,
    () => client.append("trim", "b"),
  );
  expect(await readTexts(client, "trim")).toEqual(["b"]);
});

test("a retried fork returns its result after the delete of its source and its copy", async () => {
  await client.append("source", ["a", "b"]);
  const lastEntryNumber = await runWithLostResponse(
    (writer) => writer.fork("source", "copy"),
    () => logExists("copy"),
    () => client.delete("copy").then(() => client.delete("source")),
  );
  expect(lastEntryNumber).toBe(2);
  expect(await logExists("copy")).toBe(false);
});

test("a retried fence returns its epoch, and does not fence a later owner", async () => {
  let laterEpoch = 0;
  const epoch = await runWithLostResponse(
    (writer) => writer.fence("fence"),
    () =>
      client.append("fence", "a").then(
        () => false,
        () => true,
      ),
    async () => (laterEpoch = await client.fence("fence")),
  );
  expect([epoch, laterEpoch]).toEqual([1, 2]);
  await client.append("fence", "b", { writerEpoch: laterEpoch });
});

test("a retried setQuota does not replace a later one", async () => {
  const getMaxLogs = async () =>
    (await client.tenants.getUsage("quota/")).limits.maxLogs;
  await client.tenants.setQuota("quota/", { maxLogs: 9 });
  await runWithLostResponse(
    (writer) => writer.tenants.setQuota("quota/", { maxLogs: 1 }),
    async () => (await getMaxLogs()) === 1,
    () => client.tenants.setQuota("quota/", { maxLogs: 2 }),
  );
  expect(await getMaxLogs()).toBe(2);
});

test("a retried deletePrefix spares the logs that were created after its deletion", async () => {
  await client.append("tenant/old", "a");
  await runWithLostResponse(
    (writer) => writer.tenants.deletePrefix("tenant/"),
    async () => !(await logExists("tenant/old")),
    () => pollValue(() => client.append("tenant/new", "b")).toBeDefined(),
  );
  expect(await client.list("tenant/")).toEqual(["tenant/new"]);
});

test("a late fork does not recreate its deleted copy after a trim of the source", async () => {
  await client.append("chat", "a");
  const deliverAttempt = await runWithLateAttempt((writer) =>
    writer.fork("chat", "export"),
  );
  await client.delete("export");
  await client.append("chat", ["b", "c"]);
  await client.trim("chat", 3);
  await deliverAttempt();
  expect(await logExists("export")).toBe(false);
});

test("a late delete of an absent log spares a later log", async () => {
  const deliverAttempt = await runWithLateAttempt((writer) =>
    writer.delete("absent"),
  );
  await fetch(`${url}/v1/stream/absent`, { method: "PUT" });
  await deliverAttempt();
  expect(await logExists("absent")).toBe(true);
});

test.each([true, false])(
  "a late registration does not recreate a log that never had an entry, with sendsId=%s",
  async (sendsId) => {
    const log = `registration-${sendsId}`;
    const { client: writer, proxy } = await openProxiedClient(url);
    proxy.omittedHeader = sendsId ? undefined : "gemlog-write-id";
    proxy.injectFault("hold-request", isWrite);
    proxy.injectFault({ status: 507, code: "storage-full" });
    await expect(writer.append(log, "a")).rejects.toMatchObject({
      code: "storage-full",
    });
    await client.delete(log);
    await proxy.releaseRequests();
    expect(await logExists(log)).toBe(false);
  },
);

test.each(["0", "1"])(
  "a late request with sequence %s does not recreate a deleted awareness log",
  async (sequence) => {
    const log = `awareness-${sequence}`;
    await client.append(log, "a");
    const { client: writer, proxy } = await openProxiedClient(url);
    proxy.injectFault(
      "hold-request",
      (head) => head["producer-seq"] === sequence,
    );
    await writer.append({ log, awareness: "default" }, "state");
    expect(await client.list(log)).toHaveLength(2);
    await client.delete(log);
    await proxy.releaseRequests();
    expect(await client.list(log)).toEqual([]);
  },
);

test("an abandoned delete does not follow a later append", async () => {
  const { client: writer, proxy } = await openProxiedClient(url);
  await writer.append("abandoned", "a");
  const controller = new AbortController();
  proxy.injectFault("hold-request", (head) => {
    if (isWrite(head)) {
      controller.abort();
    }
    return isWrite(head);
  });
  await expect(
    writer.delete("abandoned", { signal: controller.signal }),
  ).rejects.toMatchObject({ name: "OutcomeUnknownError" });
  await writer.append("abandoned", "b");
  await proxy.releaseRequests();
  expect(await readTexts(client, "abandoned")).toEqual(["a", "b"]);
});

test("writes of all kinds take effect in call order", async () => {
  const log = "order";
  const results = await Promise.allSettled([
    client.append(log, ["a", "b"]),
    client.putSnapshot(log, 2, "draft", { name: "v" }),
    client.discardSnapshot(log, { name: "v" }),
    client.append(log, "c"),
    client.closeLog(log),
    client.fork(log, "order-copy"),
    client.append("order-copy", "d"),
    client.trim("order-copy", 2),
    client.fence("order-copy"),
    client.append("order-copy", "stale"),
    client.append("order-deleted", "old"),
    client.delete("order-deleted"),
    client.append("order-deleted", "new"),
  ]);
  expect(results.filter(({ status }) => status === "rejected")).toMatchObject([
    { reason: { code: "fenced" } },
  ]);
  expect(await client.listSnapshots(log)).toEqual([]);
  expect(await readTexts(client, "order-copy")).toEqual(["b", "c", "d"]);
  expect(await readTexts(client, "order-deleted")).toEqual(["new"]);
});

test("a trim or delete of a fork's source follows the fork", async () => {
  await client.append("renamed", ["a", "b"]);
  await Promise.all([
    client.fork("renamed", "before-trim"),
    client.trim("renamed", 2),
    client.fork("renamed", "before-delete"),
    client.delete("renamed"),
  ]);
  expect(await readTexts(client, "before-trim")).toEqual(["a", "b"]);
  expect(await readTexts(client, "before-delete")).toEqual(["b"]);
});

test("a write whose date the shard refuses is dated again", async () => {
  const { client: writer, proxy } = await openProxiedClient(url);
  proxy.clockLeadMillis = 86_400_000;
  await writer.append("clock", "a");
  await writer.delete("clock");
  expect(await logExists("clock")).toBe(false);
});

test.each(["", "writer:1:1", "writer:2:1:0", "writer:0:0:0", "writer:-1:1:0"])(
  "Gemlog-Write-Id=%j is refused",
  async (id) => {
    const response = await fetch(`${url}/v1/stream/malformed`, {
      method: "PUT",
      headers: { "gemlog-write-id": id },
    });
    expect(response.status).toBe(400);
    expect(await logExists("malformed")).toBe(false);
  },
);
