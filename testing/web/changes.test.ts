import type { ChangePage } from "@gemlog/client";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";

const INDEXER = "examples/indexer/indexer.js";

let cluster: Cluster;
let urls: string[];

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_SSE_LIFETIME: "2s" });
  urls = (await cluster.getServers()).map((server) => server.httpUrl);
});

afterAll(() => cluster?.remove());

async function fetchPage(query: string, init?: RequestInit) {
  const response = await fetch(`${urls[0]}/v1/changes?${query}`, init);
  expect(response.status).toBe(200);
  return (await response.json()) as ChangePage;
}

/** Joins pages until one is up to date. A poll returns its changes so far after 500 ms. */
async function fetchAllPages(query: string): Promise<ChangePage> {
  let page = await fetchPage(query);
  const changes = [...page.changes];
  while (!page.upToDate) {
    page = await fetchPage(`${query}&cursor=${page.cursor}`);
    changes.push(...page.changes);
  }
  return { ...page, changes };
}

async function* readEvents(response: Response) {
  let text = "";
  const chunks = response.body!.pipeThrough(new TextDecoderStream());
  for await (const chunk of chunks as unknown as AsyncIterable<string>) {
    const events = (text + chunk).split("\n\n");
    text = events.pop()!;
    for (const event of events) {
      const [, data, id] = /^data:(.*)\nid:(.*)$/.exec(event)!;
      yield { page: JSON.parse(data) as ChangePage, id };
    }
  }
}

test("a poll continues from a cursor in the URL or in the body", async () => {
  const client = openClient(urls[1]);
  await client.append("poll/a", ["1", "2"]);
  await client.append("other", "1");
  const first = await fetchAllPages("prefix=poll/");
  expect(first).toEqual({
    changes: [
      {
        log: "poll/a",
        firstEntryNumber: 1,
        lastEntryNumber: 2,
        createdAfter: 0,
        deleted: false,
      },
    ],
    cursor: expect.stringMatching(/^[\w-]{1,1000}$/),
    upToDate: true,
  });

  await client.delete("poll/a");
  const { cursor } = first;
  for (const page of [
    await fetchPage(`prefix=poll/&cursor=${cursor}`),
    await fetchPage("prefix=poll/", { method: "POST", body: cursor }),
    await client.readChanges("poll/", { cursor }),
  ]) {
    expect(page.changes).toMatchObject([{ log: "poll/a", deleted: true }]);
  }
});

test("a bad request is refused with its cause", async () => {
  const { cursor } = await fetchPage("prefix=bad/&cursor=now");
  const foreign =
    cursor.slice(0, 4) + (cursor[4] === "A" ? "B" : "A") + cursor.slice(5);
  for (const [query, status, message] of [
    [`prefix=ba&cursor=${cursor}`, 400, "was not issued for prefix"],
    [`prefix=bad/&partition=0/2&cursor=${cursor}`, 400, "partition=0/2"],
    [`prefix=bad/&cursor=${cursor.slice(0, -9)}`, 400, "cursor is malformed"],
    [`prefix=bad/&cursor=${foreign}`, 410, "another cluster"],
    [`prefix=bad/&cursor=${foreign}&live=sse`, 410, "another cluster"],
    ["cursor=0", 400, "cursor is malformed"],
    ["partition=2/2", 400, "partition index=2 exceeds the limit of 1"],
    ["partition=half", 400, "is not INDEX/COUNT"],
    ["limit=10001", 400, "limit=10001"],
    ["live=long-poll", 400, "long-poll"],
    ["since=5", 400, "parameter=since"],
    [`prefix=${"x".repeat(513)}`, 400, "513 exceeds the limit of 512"],
  ] as const) {
    const response = await fetch(`${urls[0]}/v1/changes?${query}`);
    expect([query, response.status, await response.text()]).toEqual([
      query,
      status,
      expect.stringContaining(message),
    ]);
  }
});

test("an event stream does not restart from its URL after a cursor that was too long for an id", async () => {
  const response = await fetch(`${urls[0]}/v1/changes?cursor=now&live=sse`, {
    headers: { "last-event-id": "cursor-too-long" },
  });
  expect(response.status).toBe(400);
  expect(await response.text()).toContain("as the body of a POST");
});

test("an event stream ends, and continues from its last event id", async () => {
  const url = `${urls[0]}/v1/changes?prefix=sse/&live=sse`;
  const logs: string[] = [];
  let lastEventId = "";
  const openStream = async () => {
    const response = await fetch(url, {
      headers: { "last-event-id": lastEventId },
    });
    expect(response.headers.get("content-type")).toBe("text/event-stream");
    return response;
  };
  const readToEnd = async (response: Response) => {
    for await (const { page, id } of readEvents(response)) {
      logs.push(...page.changes.map((change) => change.log));
      lastEventId = id;
    }
  };
  for (const log of ["sse/a", "sse/b"]) {
    const response = await openStream();
    await fetch(`${urls[1]}/v1/stream/${log}`, { method: "PUT", body: "1" });
    await readToEnd(response);
    while (!logs.includes(log)) {
      await readToEnd(await openStream());
    }
  }
  expect(logs).toEqual(["sse/a", "sse/b"]);
  expect(await fetchPage(`prefix=sse/&cursor=${lastEventId}`)).toMatchObject({
    changes: [],
  });
});

test("a slow follower of each partition gets every log", async () => {
  const client = openClient(urls[0]);
  const logs = Array.from({ length: 3000 }, (_, index) => `slow/${index}`);
  await Promise.all(logs.map((log) => client.append(log, "1")));
  const followPartition = async (index: number) => {
    const seen: string[] = [];
    // So many pages exceed the follower's queue.
    const options = { partition: { index, count: 2 }, limit: 1 };
    for await (const page of client.followChanges("slow/", options)) {
      await (seen.length === 0 && sleep(3000));
      seen.push(...page.changes.map((change) => change.log));
      if (page.upToDate) {
        break;
      }
    }
    return seen;
  };
  const partitions = await Promise.all([0, 1].map(followPartition));
  expect(partitions.flat().sort()).toEqual(logs.sort());
}, 120_000);

test("a follower ends with its signal, its client or a bad option", async () => {
  const client = openClient(urls[0]);
  const follow = (options: object) =>
    client.followChanges("none/", { cursor: "now", ...options });
  await expect(follow({ since: 1 }).next()).rejects.toMatchObject({
    code: "invalid",
  });
  const controller = new AbortController();
  const [aborted, closed] = [follow({ signal: controller.signal }), follow({})];
  await Promise.all([aborted.next(), closed.next()]);
  const drain = async (pages: AsyncIterable<ChangePage>) => {
    for await (const page of pages) {
      expect(page.changes).toEqual([]);
    }
  };
  controller.abort();
  await expect(drain(aborted)).rejects.toMatchObject({ code: "aborted" });
  client.close();
  await expect(drain(closed)).rejects.toMatchObject({ code: "client-closed" });
});

test("the indexer stays right through its restart and a server's crash", async () => {
  const client = openClient(urls[1]);
  const file = join(cluster.directory, "index.json");
  const startIndexer = () => {
    const indexer = spawn("node", [INDEXER, file, "notes-text/", ...urls], {
      stdio: "inherit",
    });
    onTestFinished(() => void indexer.kill());
    return indexer;
  };
  const search = (word: string) =>
    pollValue(async () => {
      const { stdout } = await promisify(execFile)("node", [
        INDEXER,
        file,
        "--search",
        word,
      ]);
      return stdout.split("\n").filter(Boolean).sort();
    });
  const [a, b, c, d] = [..."abcd"].map((name) => `notes-text/${name}`);
  await Promise.all([a, b, c].map((log) => client.append(log, "Red fox")));
  const indexer = startIndexer();
  await search("fox").toEqual([a, b, c]);

  indexer.kill("SIGKILL");
  await once(indexer, "exit");
  await client.delete(a);
  await client.append(a, "blue whale");
  await client.append(b, "red kite");
  await client.trim(b, 2);
  startIndexer();
  await cluster.stopServer((await cluster.getServers())[0], "SIGKILL");
  await client.delete(c);
  await client.append(d, "blue fox");
  await search("fox").toEqual([d]);
  await search("blue").toEqual([a, d]);
  await search("red").toEqual([b]);
}, 300_000);
