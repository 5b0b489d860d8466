import { cp, mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import {
  openClient,
  openProxiedClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { readTexts } from "./workload.js";

const HISTORY_CHANGED = { name: "RejectedError", code: "history-changed" };

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_HTTP_DRAIN_DELAY: "0s" });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

/** Returns an offline client that has appended and received the entry "old". */
async function openStaleClient(log: string) {
  const { client, proxy } = await openProxiedClient(url);
  const subscription = recordSubscription(client, log);
  await client.append(log, "old");
  await pollValue(() => subscription.texts).toEqual(["old"]);
  proxy.setOnline(false);
  await pollValue(() => client.getStatus().state).toBe("offline");
  return { client, proxy, subscription };
}

test("clients do not continue in a cluster whose disks were rolled back", async () => {
  const copyDirectory = `${cluster.directory}-copy`;
  onTestFinished(() => rm(copyDirectory, { recursive: true, force: true }));
  const writer = openClient(url);
  await writer.append("written", "kept");
  await cluster.stopNodes();
  await cp(cluster.directory, copyDirectory, { recursive: true });
  await cluster.startNodes();
  await writer.append("written", "lost");
  const staleClients = [
    await openStaleClient("shorter"),
    await openStaleClient("rewritten"),
  ];
  await cluster.stopNodes();
  await rm(cluster.directory, { recursive: true });
  await cp(copyDirectory, cluster.directory, { recursive: true });
  await cluster.startRestoredNodes();

  await openClient(url).append("rewritten", ["new", "newer"]);
  await expect(writer.append("written", "spliced")).rejects.toMatchObject(
    HISTORY_CHANGED,
  );
  for (const { proxy, subscription } of staleClients) {
    proxy.setOnline(true);
    await pollValue(() => subscription).toMatchObject({
      texts: ["old"],
      errors: [HISTORY_CHANGED],
    });
  }
}, 240_000);

test("a subscription and a cursor end with their log", async () => {
  const DELETED = { name: "RejectedError", code: "deleted" };
  const log = "deleted";
  const { client, proxy, subscription } = await openStaleClient(log);
  const writer = openClient(url);
  const caughtUp = recordSubscription(writer, log, "end");
  await pollValue(() => caughtUp.pages.length).toBe(1);
  const { cursor, createdAfter } = await writer.read(log);
  const queuedAppend = client.append(log, "spliced", { createdAfter });

  await fetch(`${url}/v1/stream/${log}`, { method: "DELETE" });
  await pollValue(() => caughtUp.errors).toMatchObject([DELETED]);
  await fetch(`${url}/v1/stream/${log}`, { method: "PUT" });

  await expect(writer.read(log, { from: { cursor } })).rejects.toMatchObject(
    DELETED,
  );
  await expect(
    writer.appendIf(log, { cursor }, "spliced"),
  ).rejects.toMatchObject(DELETED);
  const start = await writer.read(log);
  expect(start).toMatchObject({ nextEntryNumber: 2, createdAfter: 1 });
  await writer.appendIf(log, start, "new");
  proxy.setOnline(true);
  await expect(queuedAppend).rejects.toMatchObject(DELETED);
  await pollValue(() => subscription).toMatchObject({
    texts: ["old"],
    errors: [DELETED],
  });
  expect(await readTexts(client, log)).toEqual(["new"]);
});

test("a recreated cluster of the same name gets nothing from a client, and refuses old offsets", async () => {
  const { client, proxy, subscription } = await openStaleClient("recreated");
  const queuedAppend = client.append("recreated", "spliced");
  const logUrl = `${url}/v1/stream/recreated`;
  const offset = (await fetch(logUrl)).headers.get("stream-next-offset")!;
  const settingsFile = join(cluster.directory, "cluster.properties");
  const settings = await readFile(settingsFile, "utf8");
  await cluster.remove();
  await mkdir(cluster.directory);
  await writeFile(
    settingsFile,
    settings.replace("bootstrapped=true", "bootstrapped=false"),
  );
  await cluster.startNodes();

  const newClient = openClient(url);
  await newClient.append("recreated", "new");
  const staleAppend = await fetch(logUrl, {
    method: "POST",
    headers: { "content-type": "application/octet-stream", "if-match": offset },
    body: "spliced",
  });
  expect(staleAppend.status).toBe(410);
  await newClient.append("recreated", "newer");
  expect((await fetch(`${logUrl}?offset=${offset}`)).status).toBe(410);
  proxy.setOnline(true);
  await expect(queuedAppend).rejects.toThrow("bootstrapId");
  await pollValue(() => subscription).toMatchObject({
    texts: ["old"],
    errors: [HISTORY_CHANGED],
  });
  expect(client.getStatus()).toMatchObject({
    state: "closed",
    error: HISTORY_CHANGED,
  });
  expect(await readTexts(newClient, "recreated")).toEqual(["new", "newer"]);
}, 240_000);

test("a sealed log delivers its surviving entries, never as up to date, and refuses appends", async () => {
  const [survivor, other, lost] = await cluster.getServers();
  const client = openClient(survivor.httpUrl);
  await client.append("salvaged", "kept");
  await Promise.all(
    [survivor, other].map((server) => cluster.stopServer(server, "SIGKILL")),
  );
  await openClient(lost.httpUrl).append("salvaged", "lost");
  await cluster.stopServer(lost, "SIGKILL");
  await cluster.startNode(survivor.id);
  await cluster.startNode(other.id);
  // Each command is refused until the controllers have seen its precondition.
  const repeatCommand = (...parameters: string[]) =>
    vi.waitFor(
      () => cluster.runAdminCommand([survivor], ...parameters, "--yes"),
      60_000,
    );
  await repeatCommand("declare-lost", lost.id);
  // Before that precondition, --all would succeed without selecting the shard.
  const { shard } = JSON.parse(
    await cluster.runAdminCommand([survivor], "describe", "salvaged", "--json"),
  );
  await repeatCommand("salvage", String(shard));
  await repeatCommand("salvage", "--all");

  const sealed = { name: "RejectedError", code: "sealed" };
  const subscription = recordSubscription(client, "salvaged");
  await pollValue(() => subscription).toMatchObject({
    texts: ["kept"],
    pages: [{ upToDate: false }],
    errors: [sealed],
  });
  await expect(client.append("salvaged", "new")).rejects.toMatchObject(sealed);
  await expect(readTexts(client, "salvaged")).rejects.toMatchObject(sealed);
}, 240_000);
