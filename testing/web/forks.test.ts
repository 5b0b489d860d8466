import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { decodeEntry } from "./workload.js";

let cluster: Cluster;
let urls: string[];
let token: string;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start({}, "--secure");
  urls = (await cluster.getServers()).map((server) => server.httpUrl);
  token = await cluster.createToken("ada", "read,append,manage", "--prefix=");
});

afterAll(() => cluster?.remove());

const connect = (serverUrls = urls) =>
  openClient(serverUrls[0], { urls: serverUrls, getToken: () => token });

async function fetchStatus(method: string, log: string, headers = {}) {
  const response = await fetch(`${urls[0]}/v1/stream/${log}`, {
    method,
    headers: { authorization: `Bearer ${token}`, ...headers },
  });
  return response.status;
}

const forkFrom = (log: string) => ({
  "stream-forked-from": `/v1/stream/${log}`,
});

test("a fork has the source's numbers, and never reuses its name's", async () => {
  const client = connect();
  const source = "basic/é ?#";
  await client.append(source, ["a", "b", "c"]);
  const { cursor } = await client.read(source, { limit: 2 });
  expect(await client.fork(source, "basic/fork", { at: { cursor } })).toBe(2);
  await client.append("basic/fork", "x");
  const { entries } = await client.read("basic/fork");
  expect(entries.map(decodeEntry)).toEqual(["a", "b", "x"]);

  await expect(client.fork(source, "basic/fork")).rejects.toMatchObject({
    code: "configuration-mismatch",
  });
  await client.delete("basic/fork");
  await expect(client.fork(source, "basic/fork")).rejects.toMatchObject({
    code: "name-used",
  });
  await client.trim(source, 3);
  await expect(
    client.fork(source, "basic/old", { at: 1 }),
  ).rejects.toMatchObject({ name: "TrimmedError" });
  await expect(client.fork("absent", "basic/none")).rejects.toMatchObject({
    code: "not-found",
  });
  expect(await client.list("basic/")).toEqual([source]);
});

test("a fork needs read on the source and append on the target", async () => {
  await connect().append("own/source", "a");
  await connect().append("foreign/source", "a");
  const limited = await cluster.createToken(
    "bob",
    "read,append",
    "--prefix=own/",
  );
  const client = openClient(urls[0], { getToken: () => limited });
  for (const [source, target] of [
    ["foreign/source", "own/stolen"],
    ["own/source", "foreign/planted"],
  ]) {
    await expect(client.fork(source, target)).rejects.toMatchObject({
      code: "forbidden",
    });
  }
  expect(await client.fork("own/source", "own/fork")).toBe(1);
});

test("a deleted source is released once its fork has expired", async () => {
  await connect().append("pin/source", "a");
  await connect().closeLog("pin/source");
  const headers = { ...forkFrom("pin/source"), "stream-ttl": "5" };
  expect(await fetchStatus("PUT", "pin/fork", headers)).toBe(201);
  expect(await fetchStatus("DELETE", "pin/source")).toBe(204);
  expect(await fetchStatus("PUT", "pin/source")).toBe(409);
  await pollValue(() => fetchStatus("HEAD", "pin/fork")).toBe(404);
  expect(await fetchStatus("PUT", "pin/source")).toBe(201);
}, 90_000);

test("a large fork appears whole although its server crashes", async () => {
  const entryCount = 60;
  const reader = connect(urls.slice(1));
  for (let index = 0; index < entryCount; index++) {
    await reader.append("large/source", new Uint8Array(1 << 20).fill(index));
  }
  const client = connect();
  await client.list("large/");
  const server = (await cluster.getServers()).find(
    ({ httpUrl }) => httpUrl === client.getStatus().url,
  )!;
  let forked = false;
  const fork = client
    .fork("large/source", "large/fork")
    .finally(() => (forked = true));
  const observedNumbers = new Set<number>();
  let crash: Promise<void> | undefined;
  for (let readCount = 0; !forked; readCount++) {
    observedNumbers.add(await reader.getLastEntryNumber("large/fork"));
    crash ??=
      readCount === 10 ? cluster.stopServer(server, "SIGKILL") : undefined;
  }
  await crash;
  expect(await fork).toBe(entryCount);
  expect(
    [...observedNumbers].filter((number) => number % entryCount !== 0),
  ).toEqual([]);
  for (let number = 1; number <= entryCount; number++) {
    const [{ data }] = (
      await reader.read("large/fork", { from: number, limit: 1 })
    ).entries;
    expect([data.length, data[0], data.at(-1)]).toEqual([
      1 << 20,
      number - 1,
      number - 1,
    ]);
  }
}, 300_000);
