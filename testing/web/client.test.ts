import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { OutcomeUnknownError } from "@gemlog/client";
import {
  afterAll,
  beforeAll,
  describe,
  expect,
  onTestFinished,
  test,
} from "vitest";
import { parseError } from "../../client/browser/src/http-api.js";
import {
  openClient,
  openProxiedClient,
  pollValue,
  recordSubscription,
} from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { startNginx } from "./nginx.js";
import { readTexts } from "./workload.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({ GEMLOG_SSE_LIFETIME: "2s" });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

const createTexts = (count: number) =>
  Array.from({ length: count }, (_, index) => String(index));

async function readCodeBlock(language: string): Promise<string> {
  const manual = await readFile("docs/browser-client.md", "utf8");
  return manual.split("```" + language + "\n")[1].split("```")[0];
}

describe("without faults", () => {
  test("appends, reads and trims", async () => {
    const client = openClient(url);
    expect(await client.read("basic")).toEqual({
      entries: [],
      nextEntryNumber: 1,
      cursor: expect.stringMatching(/_0{16}$/) as string,
      createdAfter: 0,
      upToDate: true,
      closed: false,
    });
    const reused = Uint8Array.of(100);
    const appends = [
      client.append("basic", "a"),
      client.append("basic", ["", "c"]),
      client.appendIf("basic", 3, reused),
    ];
    reused.fill(0);
    expect(await Promise.all(appends)).toEqual([
      { firstEntryNumber: 1, lastEntryNumber: 1 },
      { firstEntryNumber: 2, lastEntryNumber: 3 },
      { firstEntryNumber: 4, lastEntryNumber: 4 },
    ]);
    await expect(client.appendIf("basic", 3, "late")).rejects.toMatchObject({
      name: "ConflictError",
      lastEntryNumber: 4,
    });
    expect(await readTexts(client, "basic")).toEqual(["a", "", "c", "d"]);
    expect(await client.read("basic", { from: { last: 1 } })).toMatchObject({
      entries: [{ number: 4 }],
    });

    await client.trim("basic", 3);
    const trimmed = { name: "TrimmedError", firstEntryNumber: 3 };
    await expect(client.read("basic", { from: 2 })).rejects.toMatchObject(
      trimmed,
    );
    const { errors } = recordSubscription(client, "basic", 1);
    await pollValue(() => errors).toMatchObject([trimmed]);
  });

  test.each(["日本", "🎨 plan", "100%", "a/../b?c#d+e"])(
    "stores the log %s under its name",
    async (log) => {
      await openClient(url).append(log, "a");
      expect(await (await fetch(`${url}/v1/streams`)).json()).toContain(log);
    },
  );

  test("rejects invalid arguments, and accepts the largest entry", async () => {
    const client = openClient(url);
    const largest = Buffer.alloc((10 << 20) - 4, "pattern");
    await expect(client.append("limits", [largest, ""])).rejects.toMatchObject({
      code: "too-large",
    });
    await expect(client.append("x".repeat(20_000), "a")).rejects.toMatchObject({
      code: "too-large",
    });
    for (const call of [
      () => client.append("", "a"),
      () => client.append("\ud800", "a"),
      () => client.append("x".repeat(2000), "a"),
      () => client.append("limits", []),
      () => client.append("limits", {} as string),
      () => client.appendIf("limits", -1, "a"),
      () => client.read("limits", { from: 0.5 }),
      async () => openClient("localhost:7401"),
    ]) {
      await expect(call()).rejects.toMatchObject({ code: "invalid" });
    }
    await client.append("limits", largest);
    const { entries } = await client.read("limits");
    expect(entries.map(({ data }) => largest.equals(data))).toEqual([true]);
  });

  test("follows a log from before its creation until its close", async () => {
    const client = openClient(url);
    const followed = recordSubscription(client, "followed");
    const cancelled = recordSubscription(client, "followed");
    await pollValue(() => followed.pages).toMatchObject([
      { entries: [], upToDate: true },
    ]);
    await client.append("followed", "a");
    await pollValue(() => cancelled.texts).toEqual(["a"]);
    cancelled.cancel();
    await client.append("followed", "b");
    await fetch(`${url}/v1/stream/followed`, {
      method: "POST",
      headers: { "stream-closed": "true" },
    });
    await pollValue(() => followed.pages.at(-1)?.closed).toBe(true);
    expect(followed).toMatchObject({ texts: ["a", "b"], errors: [] });
    expect(cancelled).toMatchObject({ texts: ["a"], errors: [] });
    await expect(client.append("followed", "c")).rejects.toMatchObject({
      code: "closed",
    });
  });

  test("an exception in onPage ends only its subscription", async () => {
    const client = openClient(url);
    const other = recordSubscription(client, "throwing");
    const failure = new Error("from onPage");
    const onPage = () => {
      throw failure;
    };
    expect(
      await new Promise((onError) =>
        client.subscribe("throwing", { onPage, onError }),
      ),
    ).toBe(failure);
    await client.append("throwing", "a");
    await pollValue(() => other.texts).toEqual(["a"]);
  });

  test("keeps awareness entries out of their log", async () => {
    const client = openClient(url);
    const address = { log: "room", awareness: "default" };
    await client.append("room", "edit");
    const { texts } = recordSubscription(client, address);
    await client.append(address, "cursor");
    await pollValue(() => texts).toEqual(["cursor"]);
    expect(await readTexts(client, "room")).toEqual(["edit"]);
  });

  test("opens more history at once than a connection may buffer", async () => {
    const client = openClient(url);
    await client.append("long", "x".repeat(300_000));
    const subscriptions = createTexts(200).map(() =>
      recordSubscription(client, "long"),
    );
    await client.append("long", "end");
    await pollValue(
      () => subscriptions.filter(({ texts }) => texts[1] === "end").length,
    ).toBe(200);
  }, 90_000);
});

describe("with single faults", () => {
  const FAULTS = [
    "drop-request",
    "drop-response",
    "hold-request",
    { status: 503, code: "overloaded" },
  ] as const;

  test.each(FAULTS.map((fault, index) => ({ fault, log: `retried/${index}` })))(
    "stores each append once and in order after $fault",
    async ({ fault, log }) => {
      const { client, proxy } = await openProxiedClient(url);
      const { texts } = recordSubscription(client, log);
      proxy.injectFault(fault, (head) => head["producer-seq"] === "0");
      proxy.injectFault(fault);
      await Promise.all([
        client.append(log, "a"),
        client.appendIf(log, 1, "b"),
        client.append(log, "c"),
      ]);
      await proxy.releaseRequests();
      await client.append(log, "d");
      expect(proxy.injectedCount).toBe(2);
      await pollValue(() => texts).toEqual(["a", "b", "c", "d"]);
    },
  );

  /** Returns a pending append of "first" to `log`, which `fault` has hit, with its client offline. */
  async function interruptAppend(
    log: string,
    fault: "drop-response" | "hold-request",
  ) {
    const { client, proxy } = await openProxiedClient(url);
    const rival = openClient(url);
    proxy.injectFault(fault);
    const append = client.appendIf(log, 0, "first");
    await pollValue(() =>
      fault === "drop-response"
        ? rival.getLastEntryNumber(log)
        : proxy.injectedCount,
    ).toBe(1);
    proxy.setOnline(false);
    return { client, proxy, rival, append };
  }

  test("a conditional append that took effect succeeds, although a rival has followed it", async () => {
    const { proxy, rival, append } = await interruptAppend(
      "won",
      "drop-response",
    );
    await rival.append("won", "rival");
    proxy.setOnline(true);
    expect(await append).toEqual({ firstEntryNumber: 1, lastEntryNumber: 1 });
    expect(await readTexts(rival, "won")).toEqual(["first", "rival"]);
  });

  test("a delayed conditional append that a rival has preceded conflicts", async () => {
    const { client, proxy, rival, append } = await interruptAppend(
      "lost",
      "hold-request",
    );
    await rival.append("lost", "rival");
    proxy.setOnline(true);
    await expect(append).rejects.toMatchObject({
      name: "ConflictError",
      lastEntryNumber: 1,
    });
    await proxy.releaseRequests();
    await client.append("lost", "second");
    expect(await readTexts(rival, "lost")).toEqual(["rival", "second"]);
  });

  test("an append whose log was deleted before the retry is unknown, and is not repeated", async () => {
    const { client, proxy, append } = await interruptAppend(
      "deleted",
      "drop-response",
    );
    await fetch(`${url}/v1/stream/deleted`, { method: "DELETE" });
    proxy.setOnline(true);
    await expect(append).rejects.toThrow(OutcomeUnknownError);
    expect(await client.append("deleted", "second")).toMatchObject({
      lastEntryNumber: 2,
    });
    await fetch(`${url}/v1/stream/deleted`, { method: "DELETE" });
    await client.append("deleted", "third");
    expect(await readTexts(client, "deleted")).toEqual(["third"]);
  });

  test("a registration that arrives after the log's deletion fails no append", async () => {
    const { client, proxy } = await openProxiedClient(url);
    proxy.injectFault("hold-request", (head) => head["producer-seq"] === "0");
    await client.append("late-registration", "first");
    await fetch(`${url}/v1/stream/late-registration`, { method: "DELETE" });
    await proxy.releaseRequests();
    await client.append("late-registration", "second");
    expect(await readTexts(client, "late-registration")).toEqual(["second"]);
  });

  test("an append that is aborted in flight is unknown, and cannot follow a later one", async () => {
    const { client, proxy } = await openProxiedClient(url);
    const controller = new AbortController();
    proxy.injectFault("hold-request");
    const append = client.append("fenced", "first", {
      signal: controller.signal,
    });
    await pollValue(() => proxy.injectedCount).toBe(1);
    controller.abort();
    await expect(append).rejects.toThrow(OutcomeUnknownError);
    await client.append("fenced", "second");
    await proxy.releaseRequests();
    expect(await readTexts(client, "fenced")).toEqual(["second"]);
  });

  test("a delayed trim beyond the end spares later entries", async () => {
    const { client, proxy } = await openProxiedClient(url);
    await client.append("trimmed", "a");
    proxy.injectFault("hold-request", (head) =>
      head[":path"]!.startsWith("/v1/trim/"),
    );
    await client.trim("trimmed", 100);
    await client.append("trimmed", "b");
    await proxy.releaseRequests();
    expect(await readTexts(client, "trimmed")).toEqual(["b"]);
  });

  test("queues up to its limits while offline", async () => {
    const { client, proxy } = await openProxiedClient(url, {
      maxQueuedRequests: 25_000,
      maxQueuedBytes: 1 << 20,
    });
    proxy.setOnline(false);
    const aborted = client.append("offline", "aborted", {
      signal: AbortSignal.timeout(10),
    });
    const texts = createTexts(25_000);
    const appends = texts
      .slice(0, -1)
      .map((text) => client.append("offline", text));
    await expect(aborted).rejects.toMatchObject({
      name: "RejectedError",
      code: "aborted",
    });
    await expect(
      client.append("offline", new Uint8Array(900_000)),
    ).rejects.toThrow("maxQueuedBytes=1048576");
    appends.push(client.append("offline", texts.at(-1)!));
    await expect(client.append("offline", "excess")).rejects.toMatchObject({
      code: "queue-full",
    });
    await pollValue(() => client.getStatus().state).toBe("offline");
    proxy.setOnline(true);
    await Promise.all(appends);
    expect(await readTexts(client, "offline")).toEqual(texts);
  });

  test("close reports a sent append as unknown, and a queued one as rejected", async () => {
    const { client, append } = await interruptAppend("closing", "hold-request");
    const outcomes = Promise.allSettled([
      append,
      client.append("closing", "second"),
    ]);
    client.close();
    expect(await outcomes).toMatchObject([
      { reason: { name: "OutcomeUnknownError" } },
      { reason: { code: "client-closed" } },
    ]);
    expect(client.getStatus().state).toBe("closed");
  });

  test.each([
    { before: 2, expected: { texts: ["a", "b", "c"], errors: [] } },
    {
      before: 3,
      expected: { texts: ["a"], errors: [{ firstEntryNumber: 3 }] },
    },
  ])(
    "a subscription resumes after a trim before=$before only if it misses nothing",
    async ({ before, expected }) => {
      const { client, proxy } = await openProxiedClient(url);
      const log = `resumed/${before}`;
      const subscription = recordSubscription(client, log);
      const writer = openClient(url);
      await writer.append(log, "a");
      await pollValue(() => subscription.texts).toEqual(["a"]);
      proxy.setOnline(false);
      await writer.append(log, ["b", "c"]);
      await writer.trim(log, before);
      proxy.setOnline(true);
      await pollValue(() => subscription).toMatchObject(expected);
    },
  );

  test.each([
    { status: 423, code: "sealed" },
    { status: 507, code: "storage-full" },
  ])("reports $code without a retry", async (refusal) => {
    const { client, proxy } = await openProxiedClient(url);
    const expected = { name: "RejectedError", code: refusal.code };
    proxy.injectFault(refusal);
    await expect(client.append(refusal.code, "a")).rejects.toMatchObject(
      expected,
    );
    proxy.injectFault(refusal, () => true);
    const { errors } = recordSubscription(client, refusal.code);
    await pollValue(() => errors).toMatchObject([expected]);

    proxy.injectFault("drop-response");
    proxy.injectFault(refusal);
    await expect(client.append(refusal.code, "b")).rejects.toMatchObject({
      name: "OutcomeUnknownError",
      cause: expected,
    });
  });
});

test("an append reports the log's first retained entry, also after a lost response", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const numbers: number[] = [];
  const options = { onFirstRetained: (number: number) => numbers.push(number) };
  await client.append("retained", ["a", "b", "c"], options);
  await client.trim("retained", 3);
  await client.append("retained", "d", options);
  proxy.injectFault("drop-response");
  await client.append("retained", "e", options);
  expect(numbers).toEqual([1, 3, 3]);
});

test("a HEAD request to a sealed log reports sealed", () => {
  const response = { status: 423, headers: {}, body: new Uint8Array() };
  expect(parseError(response)).toMatchObject({ code: "sealed" });
});

test("works behind nginx with the documented location, and says why not without it", async () => {
  const bare = await startNginx("http", [url]);
  onTestFinished(bare.stop);
  const refused = openClient(bare.url);
  await pollValue(() => refused.getStatus().error?.message).toContain("426");

  const nginx = await startNginx("http", [url], await readCodeBlock("nginx"));
  onTestFinished(nginx.stop);
  const client = openClient(nginx.url);
  const { texts } = recordSubscription(client, "proxied");
  await client.append("proxied", "a");
  await pollValue(() => texts).toEqual(["a"]);
});

test("the root package, which npm installs from a git URL, exports the client", async () => {
  const [root, client] = await Promise.all(
    ["package.json", "client/browser/package.json"].map((path) =>
      readFile(path, "utf8"),
    ),
  );
  const expected = JSON.parse(
    client.replace(/"(\.\/)?dist/g, '"$1client/browser/dist'),
  );
  delete expected.description;
  delete expected.scripts;

  expect(JSON.parse(root)).toMatchObject(expected);
});

test("the packed package compiles and runs the manual's example in another project", async () => {
  const cwd = await mkdtemp(join(tmpdir(), "gemlog-package-"));
  onTestFinished(() => rm(cwd, { recursive: true }));
  const runCommand = async (command: string, ...parameters: string[]) =>
    (await promisify(execFile)(command, parameters, { cwd })).stdout.trim();
  await writeFile(join(cwd, "package.json"), '{"type":"module"}');
  await writeFile(
    join(cwd, "main.ts"),
    (await readCodeBlock("ts")).replace(/urls: \[.*?\]/s, `urls: ["${url}"]`),
  );
  const archive = await runCommand(
    "npm",
    "pack",
    "--silent",
    resolve("client/browser"),
  );
  await runCommand("npm", "install", "--prefer-offline", "--no-audit", archive);
  await runCommand(
    resolve("node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    "main.ts",
  );
  expect(await runCommand("node", "main.js")).toBe("1 hello\n2 world");
}, 120_000);
