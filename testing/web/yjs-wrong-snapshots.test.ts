/** A deletion that only a snapshot has never reaches the log. */

import type { GemlogClient } from "@gemlog/client";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import * as Y from "yjs";
import { encodeState } from "../../client/browser/src/yjs/snapshot-format.js";
import { startBrowser, type ClientBrowser } from "./browser.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";
import { compactAndTrim, loadEditor, openEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

declare const gemlog: typeof import("./yjs-page-workload.js");

const WRONG_SNAPSHOT = { code: "wrong-snapshot" };

let cluster: Cluster;
let url: string;
let browser: ClientBrowser;

beforeAll(async () => {
  browser = await startBrowser("yjs-page-workload.ts");
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

const loadDocument = (log: string) => loadEditor(openClient(url), log);

/** Saves `text`, and stores a snapshot without the four characters at `deletionIndex`. */
async function storeWrongSnapshot(
  log: string,
  text: string,
  deletionIndex = 0,
) {
  const { provider, doc, saveText } = await loadDocument(log);
  await saveText(text);
  provider.destroy();
  doc.getText().delete(deletionIndex, 4);
  await provider.client.putSnapshot(
    log,
    await provider.client.getLastEntryNumber(log),
    await encodeState({
      update: Y.encodeStateAsUpdateV2(doc),
      hasDeletedContent: false,
    }),
  );
}

async function replaceWrongSnapshot(log: string): Promise<void> {
  const { provider } = await loadDocument(log);
  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
}

/** Makes the first background check of a snapshot wait forever. */
function blockFirstCheck(client: GemlogClient): GemlogClient {
  return Object.assign(client, {
    getSnapshotCatalog() {
      Reflect.deleteProperty(client, "getSnapshotCatalog");
      return new Promise(() => undefined);
    },
  });
}

async function waitForCheck(client: GemlogClient): Promise<void> {
  await pollValue(() => Object.hasOwn(client, "getSnapshotCatalog")).toBe(
    false,
  );
}

test("an edit from before the load does not append the snapshot's deletion", async () => {
  await storeWrongSnapshot("early", "one two");
  const client = blockFirstCheck(openClient(url));

  await openEditor(client, "early").saveText("!");

  await replaceWrongSnapshot("early");
  expect((await loadDocument("early")).getText()).toContain("one two");
});

test("a reconnect after the snapshot's replacement saves only the user's edits", async () => {
  await storeWrongSnapshot("reconnect", "one two three");
  const client = blockFirstCheck(openClient(url));
  const { provider, text, saveText } = await loadEditor(client, "reconnect");
  await waitForCheck(client);
  provider.disconnect();
  await replaceWrongSnapshot("reconnect");
  text.delete(0, 4);
  const saved = saveText("!");

  provider.connect();

  await saved;
  expect((await loadDocument("reconnect")).getText()).toBe("one three!");
  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
});

test.each([{ opensOffline: false }, { opensOffline: true }])(
  "a checkpoint saves only the user's edits, with opensOffline=$opensOffline",
  async ({ opensOffline }) => {
    const prefix = `checkpoint-${opensOffline}/`;
    await storeWrongSnapshot(`${prefix}root`, "one two three");
    const proxy = await FaultProxy.start(url);
    onTestFinished(() => proxy.stop());
    const tab = await browser.openTab();
    onTestFinished(() => tab.close());
    const options = { url: proxy.url, prefix };
    await tab.evaluate(async (options) => {
      const page = new gemlog.PageWorkspace(options);
      Object.assign(page.client, {
        getSnapshotCatalog: () => new Promise(() => undefined),
      });
      await new Promise((resolve) => page.provider.once("sync", resolve));
      page.root.getText().delete(0, 4);
      page.appendText("!");
      page.destroyProviders();
      page.client.close();
    }, options);
    await tab.reload();
    await replaceWrongSnapshot(`${prefix}root`);
    proxy.setOnline(!opensOffline);

    const page = await tab.evaluateHandle(
      (options) => new gemlog.PageWorkspace(options),
      options,
    );

    const getState = () => page.evaluate((page) => page.getState());
    if (opensOffline) {
      await pollValue(getState).toMatchObject({ texts: { root: "three!" } });
      proxy.setOnline(true);
    }
    await pollValue(getState).toMatchObject({ hasUnsavedChanges: false });
    expect((await loadDocument(`${prefix}root`)).getText()).toBe("one three!");
    await pollValue(getState).toMatchObject(
      opensOffline
        ? { errorCode: "wrong-snapshot" }
        : { saveState: "saved", texts: { root: "one three!" } },
    );
    await pollValue(() =>
      tab.evaluate((prefix) => gemlog.listRecords(prefix), prefix),
    ).toEqual([]);
  },
);

async function forkTrimmedDocument(log: string): Promise<void> {
  const { provider, saveText } = await loadDocument(`${log}-source`);
  await saveText("one ");
  await compactAndTrim(provider);
  await provider.client.fork(provider.log, log);
}

test("a fork's snapshot that deletes an edit of a retained entry is replaced", async () => {
  await forkTrimmedDocument("fork");
  await storeWrongSnapshot("fork", "two three", /* deletionIndex= */ 4);

  await replaceWrongSnapshot("fork");

  const { provider, getText } = await loadDocument("fork");
  expect(getText()).toBe("one two three");
  await compactAndTrim(provider);
  expect((await loadDocument("fork")).getText()).toBe("one two three");
});

test("a fork's snapshot that deletes inherited content is reported, and kept", async () => {
  await forkTrimmedDocument("unproved");
  await storeWrongSnapshot("unproved", "two");
  const snapshots = await openClient(url).listSnapshots("unproved");

  const { provider, errors } = await loadDocument("unproved");

  await pollValue(() => errors).toMatchObject([{ code: "incomplete" }]);
  expect(await provider.client.listSnapshots("unproved")).toEqual(snapshots);
});
