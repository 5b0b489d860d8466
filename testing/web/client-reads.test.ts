/** Bounded, backward and timed reads, and the listing, deletion and closing of logs. */

import type { GemlogClient, Page, ReadOptions } from "@gemlog/client";
import { setTimeout } from "node:timers/promises";
import { afterAll, beforeAll, expect, test } from "vitest";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

const listNumbers = ({ entries }: Page) => entries.map(({ number }) => number);

/** Appends entries with rising timestamps, and returns those. */
async function appendTimedEntries(
  client: GemlogClient,
  log: string,
  count: number,
) {
  for (let index = 0; index < count; index++) {
    await client.append(log, "entry");
    await setTimeout(2);
  }
  return (await client.read(log)).entries.map(
    ({ timestampMillis }) => timestampMillis,
  );
}

test("every bound of a read applies", async () => {
  const client = openClient(url);
  const times = await appendTimedEntries(client, "bounds", 6);
  const readNumbers = async (options: ReadOptions) =>
    listNumbers(await client.read("bounds", options));

  expect(await readNumbers({ from: 2, limit: 2 })).toEqual([2, 3]);
  expect(await readNumbers({ before: 3 })).toEqual([1, 2]);
  expect(await readNumbers({ last: 2, before: 5 })).toEqual([3, 4]);
  expect(await readNumbers({ since: times[2], until: times[4] })).toEqual([
    3, 4,
  ]);
  expect(await readNumbers({ until: times[4], last: 1 })).toEqual([4]);
  expect(
    await client.read("bounds", { since: times[3], limit: 0 }),
  ).toMatchObject({ entries: [], nextEntryNumber: 4 });
});

test("paging backwards skips nothing, although each page exceeds 1 MiB", async () => {
  const client = openClient(url);
  await client.append(
    "large",
    Array.from({ length: 8 }, () => new Uint8Array(1 << 20)),
  );

  let page = await client.read("large", { last: 3 });
  const pages = [listNumbers(page)];
  while (page.previousCursor) {
    page = await client.read("large", {
      last: 3,
      before: { cursor: page.previousCursor },
    });
    pages.push(listNumbers(page));
  }

  expect(pages).toEqual([
    [6, 7, 8],
    [3, 4, 5],
    [1, 2],
  ]);
  expect(listNumbers(await client.read("large", { before: 8 }))).toEqual([1]);
});

test("a subscription starts at a time", async () => {
  const client = openClient(url);
  const times = await appendTimedEntries(client, "followed", 3);
  const numbers: number[] = [];
  client.subscribe("followed", {
    since: times[1],
    onPage: (page) => numbers.push(...listNumbers(page)),
    onError: () => undefined,
  });

  await client.append("followed", "later");

  await pollValue(() => numbers).toEqual([2, 3, 4]);
});

test("an option that cannot apply is refused", async () => {
  const client = openClient(url);
  const calls = {
    reverse: () => client.read("refused", { reverse: true } as object),
    "limit=-1": () => client.read("refused", { limit: -1 }),
    "since=Tuesday": () =>
      client.read("refused", { since: "Tuesday" } as object),
    "from and last": () => client.read("refused", { from: 1, last: 1 }),
    "option=before": () =>
      client.read("refused", { from: { last: 1, before: 2 } } as object),
    "type=number": () => client.read("refused", 5 as never),
    ifMatch: () => client.append("refused", "a", { ifMatch: 7 } as object),
    ifLast: () => client.delete("refused", { ifLast: 7 } as object),
    "option=limit": () =>
      new Promise((onPage, onError) =>
        client.subscribe("refused", { onPage, onError, ...{ limit: 1 } }),
      ),
  };

  for (const [message, call] of Object.entries(calls)) {
    await expect(call()).rejects.toThrow(message);
  }
  expect(await client.list("refused")).toEqual([]);
});

test("logs are listed, closed and deleted", async () => {
  const client = openClient(url);
  const names = ["room/a&b", "room/b", "room/é"];
  await Promise.all([...names, "roo"].map((log) => client.append(log, "a")));
  expect(await client.list("room/")).toEqual(names);
  expect(await client.list("room/", { after: names[0], limit: 1 })).toEqual([
    names[1],
  ]);

  await client.closeLog(names[0]);
  await client.delete(names[1]);
  await client.delete("absent");

  await expect(client.append(names[0], "b")).rejects.toMatchObject({
    code: "closed",
  });
  await expect(client.closeLog("absent")).rejects.toMatchObject({
    code: "not-found",
  });
  expect(await client.list("room/")).toEqual([names[0], names[2]]);
});

test.each([
  { method: "delete", isEmpty: false },
  { method: "delete", isEmpty: true },
  { method: "closeLog", isEmpty: false },
] as const)(
  "a delayed attempt of $method spares the recreated log, with isEmpty=$isEmpty",
  async ({ method, isEmpty }) => {
    const log = `delayed-${method}-${isEmpty}`;
    const { client, proxy } = await openProxiedClient(url);
    await fetch(`${url}/v1/stream/${log}`, {
      method: "PUT",
      body: isEmpty ? undefined : "old",
    });
    proxy.injectFault("hold-request", (head) => head[":method"] !== "GET");
    await client[method](log);
    await client.delete(log);
    await client.append(log, "new");

    await proxy.releaseRequests();

    expect(proxy.injectedCount).toBe(1);
    expect(await client.read(log)).toMatchObject({
      entries: [{}],
      closed: false,
    });
  },
);
