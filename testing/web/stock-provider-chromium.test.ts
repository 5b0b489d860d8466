/** What the manual says of the stock Yjs provider, in a browser, which hides redirects from it. */

import type { Request } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import * as Y from "yjs";
import { sleep } from "../../client/browser/src/timing.js";
import {
  EMPTY_ENTRY,
  encodeEntry,
} from "../../client/browser/src/yjs/entry-format.js";
import { startBrowser, type ClientBrowser } from "./browser.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { readDocumentedLocations, startNginx } from "./nginx.js";
import { compactAndTrim, loadEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

declare const gemlog: typeof import("./stock-provider-workload.js");

let cluster: Cluster;
let url: string;
let browser: ClientBrowser;

beforeAll(async () => {
  browser = await startBrowser("stock-provider-workload.ts");
  cluster = await Cluster.start({ GEMLOG_CORS_ORIGINS: browser.origin });
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

async function connectStockEditor(
  base: string,
  docId: string,
  serverUrl = url,
  headers: Record<string, string> = {},
) {
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  const editor = await tab.evaluateHandle(
    (parameters) => new gemlog.StockEditor(...parameters),
    [
      `${serverUrl}/v1/stream/${base}`,
      encodeURIComponent(docId),
      headers,
    ] as const,
  );
  const openRequests = new Set<Request>();
  tab.on("request", (request) => openRequests.add(request));
  tab.on("requestfinished", (request) => openRequests.delete(request));
  tab.on("requestfailed", (request) => openRequests.delete(request));
  const connect = () => editor.evaluate(({ provider }) => provider.connect());
  await connect();
  return {
    tab,
    editor,
    openRequests,
    connect,
    isConnected: () => editor.evaluate(({ provider }) => provider.connected),
    disconnect: () => editor.evaluate(({ provider }) => provider.disconnect()),
    getText: () => editor.evaluate(({ doc }) => doc.getText().toJSON()),
    getErrors: () => editor.evaluate(({ errors }) => errors.join()),
    appendText: (text: string) =>
      editor.evaluate((editor, text) => editor.appendText(text), text),
  };
}

test.each([{ edits: true }, { edits: false }])(
  "outside http-yjs-prefixes it neither changes nor closes a document, with edits=$edits",
  async ({ edits }) => {
    const log = `other/docs/${edits}`;
    const own = await loadEditor(openClient(url), log);
    await own.saveText("own");
    const stock = await connectStockEditor("other", String(edits));

    if (edits) {
      await stock.appendText(" stock");
      expect(await stock.getErrors()).toContain("Bad Request");
    }
    await stock.disconnect();

    expect(await openClient(url).read(log)).toMatchObject({
      closed: false,
      nextEntryNumber: 2,
    });
  },
);

test("it shares edits and awareness, and saves after a reconnection", async () => {
  const own = await loadEditor(openClient(url), "notes/docs/a plan?");
  await own.saveText("own");
  own.provider.awareness.setLocalState({ name: "Ada" });
  const stock = await connectStockEditor("notes", "a plan?");
  expect(await stock.getText()).toBe("own");
  await stock.editor.evaluate(({ awareness }) =>
    awareness.setLocalState({ name: "Bob" }),
  );
  await pollValue(() => [
    ...own.provider.awareness.getStates().values(),
  ]).toContainEqual({ name: "Bob" });
  await pollValue(() =>
    stock.editor.evaluate(({ awareness }) => [
      ...awareness.getStates().values(),
    ]),
  ).toContainEqual({ name: "Ada" });

  await stock.appendText(" first");
  await stock.disconnect();
  await stock.connect();
  await stock.appendText(" second");

  await pollValue(own.getText).toBe("own first second");
  await own.saveText(" own");
  await pollValue(stock.getText).toBe("own first second own");
  expect(await stock.getErrors()).toBe("");
});

test("an edit while it is disconnected is dropped, and hides its later ones", async () => {
  const stock = await connectStockEditor("notes", "dropped");
  await stock.appendText("stored");
  await stock.disconnect();
  await stock.appendText(" dropped");
  await stock.connect();
  await stock.appendText(" hidden");

  const own = await loadEditor(openClient(url), "notes/docs/dropped");

  expect(own.getText()).toBe("stored");
});

test("it never repeats a failed request, and stays connected", async () => {
  const stock = await connectStockEditor("notes", "failed");
  await stock.appendText("stored");
  await stock.tab.route("**/docs/failed", (route) => route.abort(), {
    times: 1,
  });

  await stock.appendText(" lost");

  await pollValue(stock.isConnected).toBe(true);
  const own = await loadEditor(openClient(url), "notes/docs/failed");
  expect(own.getText()).toBe("stored");
});

test("it stays disconnected after a failure of its network", async () => {
  const own = await loadEditor(openClient(url), "notes/docs/network");
  const stock = await connectStockEditor("notes", "network");
  await stock.tab.route("**/docs/network*", (route) => route.abort());
  const reconnection = stock.tab.waitForEvent(
    "requestfailed",
    (request) => request.method() === "PUT",
  );

  await stock.appendText("lost");
  await reconnection;
  await stock.tab.unrouteAll();
  await own.saveText("own");
  await sleep(3000); // Its loops that do retry wait for 1 s.

  expect(
    await stock.editor.evaluate(
      ({ provider }) => provider.connected || provider.connecting,
    ),
  ).toBe(false);
  expect(await stock.getText()).toBe("lost");
  await stock.connect();
  await pollValue(stock.getText).toContain("own");
});

type StockTab = Awaited<ReturnType<typeof connectStockEditor>>;

/** Saves `text`, and returns a function with which the page repeats that request and then counts the entries. */
async function captureUpdate(stock: StockTab, text: string) {
  const sent = stock.tab.waitForRequest(
    (request) => "producer-seq" in request.headers(),
  );
  await stock.appendText(text);
  const request = await sent;
  const names = /^(producer-|content-type|authorization)/;
  const headers = Object.fromEntries(
    Object.entries(request.headers()).filter(([name]) => names.test(name)),
  );
  return (replacedHeaders = {}) =>
    stock.tab.evaluate(
      async ({ url, headers, replacedHeaders, bytes }) => {
        const body = Uint8Array.from(bytes);
        const { ok } = await fetch(url, {
          method: "POST",
          headers: { ...headers, ...replacedHeaders },
          body,
        });
        const response = await fetch(url, { method: "HEAD", headers });
        const offset = response.headers.get("stream-next-offset")!;
        return { ok, entryCount: Number(offset.split("_").at(-1)) };
      },
      {
        url: request.url(),
        headers,
        replacedHeaders,
        bytes: [...request.postDataBuffer()!],
      },
    );
}

function createEntry(sizeBytes: number): Uint8Array {
  const doc = new Y.Doc();
  doc.getMap("files").set("file", new Uint8Array(sizeBytes));
  return encodeEntry([Y.encodeStateAsUpdate(doc)]);
}

test.each([
  { earlierBytes: 1, laterCount: 255, isStored: false },
  { earlierBytes: 1, laterCount: 256, isStored: true },
  { earlierBytes: 1_000_000, laterCount: 1, isStored: false },
  { earlierBytes: 1 << 20, laterCount: 1, isStored: true },
])(
  "a repeated update changes no text, with earlierBytes=$earlierBytes, laterCount=$laterCount and isStored=$isStored",
  async ({ earlierBytes, laterCount, isStored }) => {
    const docId = `repeated-${earlierBytes}-${laterCount}`;
    const log = `notes/docs/${docId}`;
    const client = openClient(url);
    const stock = await connectStockEditor("notes", docId);
    await client.append(log, createEntry(earlierBytes));
    const repeatUpdate = await captureUpdate(stock, "once");
    await client.append(log, Array<Uint8Array>(laterCount).fill(EMPTY_ENTRY));

    const result = await repeatUpdate();

    expect(result).toEqual({
      ok: true,
      entryCount: 2 + laterCount + Number(isStored),
    });
    expect((await loadEditor(client, log)).getText()).toBe("once");
  },
);

test("a repeated update is a duplicate only if its token has `read`", async () => {
  const secure = await Cluster.start(
    { GEMLOG_CORS_ORIGINS: browser.origin },
    "--secure",
    "--servers=1",
    "--controllers=1",
  );
  onTestFinished(() => secure.remove());
  const [[{ httpUrl }], editor, appender] = await Promise.all([
    secure.getServers(),
    secure.issueToken("ada", "read,append"),
    secure.issueToken("ada", "append"),
  ]);
  const stock = await connectStockEditor("notes", "token", httpUrl, editor);
  const repeatUpdate = await captureUpdate(stock, "once");

  expect(await repeatUpdate()).toEqual({ ok: true, entryCount: 1 });
  expect(await repeatUpdate(appender)).toEqual({ ok: true, entryCount: 2 });
});

test("it keeps two requests open", async () => {
  const stock = await connectStockEditor("notes", "connections");

  await pollValue(() =>
    [...stock.openRequests].map((request) => request.method()),
  ).toEqual(["GET", "GET"]);
});

test("it recreates the log of a deleted document", async () => {
  const log = "notes/docs/deleted";
  const client = openClient(url);
  const stock = await connectStockEditor("notes", "deleted");
  await stock.appendText("deleted");
  await stock.disconnect();
  await client.delete(log);

  await stock.connect();
  await stock.appendText(" again");

  expect((await client.read(log)).entries).not.toEqual([]);
});

test("it waits for a paused server", async () => {
  const [server, other] = await cluster.getServers();
  const own = await loadEditor(openClient(other.httpUrl), "notes/docs/paused");
  const stock = await connectStockEditor("notes", "paused");
  let saved: Promise<void> | undefined;

  await cluster.pauseServer(server, async () => {
    saved = stock.appendText("stock");
    await own.saveText("own");
    expect(own.getText()).toBe("own");
    expect(await stock.getText()).toBe("stock");
    expect(await stock.isConnected()).toBe(true);
  });

  await saved;
  await pollValue(own.getText).toContain("stock");
});

test("with the documented nginx locations, a crash loses no text", async () => {
  await cluster.waitUntilHealthy();
  const servers = await cluster.getServers();
  const proxy = await startNginx(
    "http",
    servers.map(({ httpUrl }) => httpUrl),
    await readDocumentedLocations(),
  );
  onTestFinished(() => proxy.stop());
  const stock = await connectStockEditor("notes", "crash", proxy.url);
  const typing = await stock.editor.evaluate(({ doc }) =>
    window.setInterval(() => doc.getText().insert(0, "x"), 20),
  );

  await cluster.stopServer(servers[2], "SIGKILL");
  await cluster.startNode(servers[2].id);

  await stock.tab.evaluate((typing) => clearInterval(typing), typing);
  await stock.appendText("end");
  const own = await loadEditor(openClient(url), "notes/docs/crash");
  expect(own.getText()).toBe(await stock.getText());
  expect(await stock.getErrors()).toBe("");
});

test("it cannot open a trimmed document", async () => {
  const own = await loadEditor(openClient(url), "notes/docs/trimmed");
  await own.saveText("trimmed");
  await compactAndTrim(own.provider);
  await own.saveText(" retained");

  const stock = await connectStockEditor("notes", "trimmed");

  expect(await stock.getText()).toBe("");
});
