import { afterAll, beforeAll, describe, expect, test, vi } from "vitest";
import { openClient, openProxiedClient } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { isAppend } from "./fault-proxy.js";

let cluster: Cluster;
let url: string;
let owner: string;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start({}, "--secure");
  url = (await cluster.getServers())[0]!.httpUrl;
  owner = await cluster.createToken(
    "ada",
    "read,append,manage,admin",
    "--prefix=",
  );
});

afterAll(() => cluster?.remove());

interface Options {
  token?: string;
  source?: string;
  body?: string;
}

function sendRequest(
  method: string,
  path: string,
  { token = owner, source, body }: Options = {},
) {
  return fetch(`${url}/v1/${path}`, {
    method,
    body,
    headers: {
      authorization: `Bearer ${token}`,
      "content-type": "application/octet-stream",
      ...(source && { "stream-forked-from": `/v1/stream/${source}` }),
    },
  });
}

const fetchStatus = async (method: string, log: string, options?: Options) =>
  (await sendRequest(method, `stream/${log}`, options)).status;

test("a source stays reserved until the last of many forks is deleted", async () => {
  const source = "many/source";
  const forks = Array.from(
    { length: 40 },
    (_, n) => `many/${"x".repeat(80)}${n}`,
  );
  await fetchStatus("PUT", source, { body: "a" });
  expect(await fetchStatus("PUT", forks[0]!, { source })).toBe(201);
  await Promise.all(
    forks.slice(1).map((fork) => fetchStatus("PUT", fork, { source })),
  );
  expect(await fetchStatus("DELETE", source)).toBe(204);
  expect(await fetchStatus("GET", source)).toBe(410);

  for (const fork of forks.slice(1)) {
    await fetchStatus("DELETE", fork);
  }
  expect(await fetchStatus("PUT", source)).toBe(409);
  expect(
    await fetchStatus("POST", `${source}?absent=empty`, { body: "b" }),
  ).toBe(409);
  await fetchStatus("DELETE", forks[0]!);
  expect(
    await fetchStatus("POST", `${source}?absent=empty`, { body: "b" }),
  ).toBe(204);
});

test("a fork without manage on its source does not write to it", async () => {
  const source = "read/source";
  const token = await cluster.createToken(
    "bob",
    "read,append",
    "--prefix=read/",
  );
  await fetchStatus("PUT", source, { body: "a" });
  expect(await fetchStatus("PUT", "read/fork", { source, token })).toBe(201);
  await fetchStatus("DELETE", source);
  expect(await fetchStatus("GET", source)).toBe(404);
});

test("a complete fork can be repeated after its source is deleted", async () => {
  const source = "repeat/source";
  await fetchStatus("PUT", source, { body: "a" });
  await fetchStatus("PUT", "repeat/fork", { source });
  await fetchStatus("DELETE", source);
  expect(await fetchStatus("PUT", "repeat/fork", { source })).toBe(200);
  expect(await fetchStatus("PUT", "repeat/other", { source })).toBe(409);
});

test("an awareness log is created only by a write that succeeds, with its TTL", async () => {
  const token = await cluster.createToken("eve", "read,append", "--log=doc");
  await fetchStatus("PUT", "doc");
  expect(await fetchStatus("POST", "doc?awareness=a", { token })).toBe(400);
  expect(await fetchStatus("HEAD", "doc?awareness=a")).toBe(404);

  expect(
    await fetchStatus("POST", "doc?awareness=a", { token, body: "x" }),
  ).toBe(204);
  expect(await fetchStatus("PUT", "doc?awareness=b", { token })).toBe(201);
  for (const name of ["a", "b"]) {
    const { headers } = await sendRequest(
      "HEAD",
      `stream/doc?awareness=${name}`,
    );
    expect(headers.get("stream-ttl")).toBe("3600");
  }
});

test("the listing of snapshots tells a trim from a recreation", async () => {
  const readStart = async (log: string) =>
    (await sendRequest("GET", `snapshots/${log}`)).headers.get(
      "gemlog-log-start",
    );
  await fetchStatus("PUT", "start/log", { body: "a" });
  await fetchStatus("DELETE", "start/log");
  await fetchStatus("PUT", "start/log", { body: "b" });
  await fetchStatus("PUT", "start/fork", { source: "start/log" });
  expect(await readStart("start/fork")).toBe("start");
  await sendRequest("POST", "trim/start/fork?before=3");
  expect(await readStart("start/fork")).toBe("trimmed");
});

test("a conditional append creates a name that has an unfinished fork", async () => {
  const client = openClient(url, { getToken: () => owner });
  for (let index = 0; index < 8; index++) {
    await client.append("staged/source", new Uint8Array(600_000));
  }
  // The first page exceeds this rate, so the second is refused.
  await sendRequest("PUT", "quota?prefix=staged/fork&bytesPerSecond=1000");
  expect(
    await fetchStatus("PUT", "staged/fork", { source: "staged/source" }),
  ).toBe(429);
  await sendRequest("DELETE", "quota?prefix=staged/fork");

  const range = await client.appendIf("staged/fork", 0, "own");
  const { entries } = await client.read("staged/fork");
  expect(entries.map(({ number }) => number)).toEqual([range.firstEntryNumber]);
  expect(range.firstEntryNumber).toBeGreaterThan(1);
});

test("an append that a quota refuses neither creates a log nor discards an unfinished fork", async () => {
  const client = openClient(url, { getToken: () => owner });
  const source = "refused-source";
  for (let index = 0; index < 8; index++) {
    await client.append(source, new Uint8Array(600_000));
  }
  // The first page exceeds this rate, so the second is refused.
  await sendRequest("PUT", "quota?prefix=refused/&bytesPerSecond=1000");
  expect(await fetchStatus("PUT", "refused/fork", { source })).toBe(429);
  await sendRequest("PUT", "quota?prefix=refused/&maxBytes=6000000");

  for (const log of ["refused/fork", "refused/absent"]) {
    await expect(
      client.append(log, new Uint8Array(7_000_000)),
    ).rejects.toMatchObject({ code: "quota-exceeded" });
    expect(await fetchStatus("HEAD", log)).toBe(404);
  }

  await sendRequest("DELETE", "quota?prefix=refused/");
  expect(await client.fork(source, "refused/fork")).toBe(8);
});

// See journal/refused-append-discarded-a-fork.md.
describe("if the first append to the name of an unfinished fork is aborted after its registration", () => {
  let outcome: { logStatus: number; forkResult: unknown };

  test("the append fails", async () => {
    const options = { getToken: () => owner };
    const client = openClient(url, options);
    const [source, log] = ["aborted-source", "aborted/fork"];
    for (let index = 0; index < 8; index++) {
      await client.append(source, new Uint8Array(600_000));
    }
    // The first page exceeds this rate, so the second is refused.
    await sendRequest("PUT", "quota?prefix=aborted/&bytesPerSecond=1000");
    expect(await fetchStatus("PUT", log, { source })).toBe(429);
    await sendRequest("DELETE", "quota?prefix=aborted/");
    expect(await fetchStatus("HEAD", log)).toBe(404);
    const { proxy, client: writer } = await openProxiedClient(url, options);
    const controller = new AbortController();
    const abortAppend: typeof isAppend = (head) => {
      if (isAppend(head)) {
        controller.abort();
        proxy.injectFault("drop-request", abortAppend); // For a hedged copy.
      }
      return isAppend(head);
    };
    proxy.injectFault("drop-request", abortAppend);

    await expect(
      writer.append(log, "own", { signal: controller.signal }),
    ).rejects.toThrow();

    expect(controller.signal.aborted).toBe(true);
    outcome = {
      logStatus: await fetchStatus("HEAD", log),
      forkResult: await client
        .fork(source, log)
        .catch((error: unknown) => error),
    };
  }, 120_000);

  test.fails("the name has no log, and the fork can be repeated", () => {
    expect(outcome).toEqual({ logStatus: 404, forkResult: 8 });
  });
});
