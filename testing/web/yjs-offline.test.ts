import type { ProviderOptions } from "@gemlog/client/yjs";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { startBrowser, type ClientBrowser } from "./browser.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";
import { isDocumentAppend, loadEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

type PageExports = typeof import("./offline-workload.js");

let cluster: Cluster;
let url: string;
let browser: ClientBrowser;

beforeAll(async () => {
  [cluster, browser] = await Promise.all([
    Cluster.start({}, "--servers=1", "--controllers=1"),
    startBrowser("offline-workload.ts"),
  ]);
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => Promise.all([browser?.close(), cluster?.remove()]));

/** The client reads only the subject, and this cluster checks no token. */
const formatToken = (subject: string) =>
  `e30.${Buffer.from(JSON.stringify({ sub: subject })).toString("base64url")}.`;

async function startProxy(): Promise<FaultProxy> {
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  return proxy;
}

async function openTab(): Promise<Page> {
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  return tab;
}

/** Reloads `tab`, and opens `log` in it. A null `subject` has no token yet. */
async function reopenEditor(
  tab: Page,
  proxy: FaultProxy,
  log: string,
  subject: string | null = "ada",
  options: ProviderOptions = {},
) {
  await tab.reload();
  const editor = await tab.evaluateHandle(
    ([url, log, token, persist]) =>
      new (gemlog as unknown as PageExports).PageEditor(url, log, token, {
        persist,
      }),
    [
      proxy.url,
      log,
      subject === null ? undefined : formatToken(subject),
      options.persist,
    ] as const,
  );
  const getState = () => editor.evaluate((editor) => editor.getState());
  return {
    editor,
    getState,
    appendText: (text: string) =>
      editor.evaluate((editor, text) => editor.appendText(text), text),
    countRecords: () => editor.evaluate((editor) => editor.countRecords()),
    waitForState: (expected: object) =>
      pollValue(getState).toMatchObject(expected),
  };
}

/** Saves "saved", and leaves " unsaved" in the browser, without a provider and with the proxy offline. */
async function editOffline(log: string, options?: ProviderOptions) {
  const [proxy, tab] = [await startProxy(), await openTab()];
  const editor = await reopenEditor(tab, proxy, log, "ada", options);
  await editor.appendText("saved");
  await editor.waitForState({ saveState: "saved" });
  proxy.setOnline(false);
  await editor.appendText(" unsaved");
  await tab.reload();
  return { proxy, tab };
}

async function readText(log: string): Promise<string> {
  return (await loadEditor(openClient(url), log)).getText();
}

test("edits survive two reloads while offline, and leave the browser once they are saved", async () => {
  const { proxy, tab } = await editOffline("reload");
  const second = await reopenEditor(tab, proxy, "reload");
  await second.waitForState({ text: "saved unsaved", saveState: "offline" });
  await second.appendText(" twice");
  const third = await reopenEditor(tab, proxy, "reload");
  await third.waitForState({ text: "saved unsaved twice" });

  proxy.setOnline(true);

  await third.waitForState({ saveState: "saved", errors: [] });
  expect(await readText("reload")).toBe("saved unsaved twice");
  await pollValue(third.countRecords).toBe(0);
});

test("an edit whose request was lost is saved after a reload in the same task", async () => {
  const [proxy, tab] = [await startProxy(), await openTab()];
  const first = await reopenEditor(tab, proxy, "lost");
  await first.appendText("saved");
  await first.waitForState({ saveState: "saved" });
  proxy.injectFault("drop-request", isDocumentAppend);
  await Promise.all([
    tab.waitForEvent("load"),
    first.editor.evaluate((editor) => {
      editor.appendText(" unsaved");
      location.reload();
    }),
  ]);

  const second = await reopenEditor(tab, proxy, "lost");
  await second.editor.evaluate((editor) => editor.provider.flush());

  expect(await readText("lost")).toBe("saved unsaved");
});

test("the offline edits of several tabs are all saved, once, also those of a closed tab", async () => {
  const { proxy, tab } = await editOffline("tabs");
  const [closedTab, openedTab] = [await openTab(), await openTab()];
  const remaining = await reopenEditor(openedTab, proxy, "tabs");
  const closed = await reopenEditor(closedTab, proxy, "tabs");
  await remaining.appendText("<remaining>");
  await closed.appendText("<closed>");
  await Promise.all([tab.close(), closedTab.goto("about:blank")]);

  proxy.setOnline(true);

  await pollValue(async () =>
    (await readText("tabs"))
      .split(/[<>]+|(?=saved unsaved)/)
      .filter(Boolean)
      .sort(),
  ).toEqual(["closed", "remaining", "saved unsaved"]);
  await pollValue(remaining.countRecords).toBe(0);
});

test("another user neither sees nor sends the edits, which wait for their own", async () => {
  const { proxy, tab } = await editOffline("users");
  proxy.setOnline(true);
  const bob = await reopenEditor(tab, proxy, "users", "bob");
  await bob.waitForState({ text: "saved", saveState: "saved" });
  const unknown = await reopenEditor(tab, proxy, "users", null);
  await unknown.waitForState({
    text: "",
    error: "getToken failed: no backend",
  });
  expect(await readText("users")).toBe("saved");

  await unknown.editor.evaluate(
    (editor, token) => (editor.token = token),
    formatToken("ada"),
  );

  await unknown.waitForState({ text: "saved unsaved", saveState: "saved" });
  expect(await readText("users")).toBe("saved unsaved");
});

test("edits of a deleted document reach neither it nor its successor", async () => {
  const { proxy, tab } = await editOffline("recreated");
  await openClient(url).delete("recreated");
  await (await loadEditor(openClient(url), "recreated")).saveText("new");
  proxy.setOnline(true);

  const editor = await reopenEditor(tab, proxy, "recreated");

  await editor.waitForState({
    errors: [expect.stringContaining("was deleted")],
    text: "new",
    saveState: "saved",
  });
  expect(await readText("recreated")).toBe("new");
  await pollValue(editor.countRecords).toBe(0);
});

test("a page that restored its edits offline ends when it finds the document deleted", async () => {
  const { proxy, tab } = await editOffline("deleted");
  const editor = await reopenEditor(tab, proxy, "deleted");
  await editor.waitForState({ text: "saved unsaved" });
  const client = openClient(url);
  await client.delete("deleted");

  proxy.setOnline(true);

  await editor.waitForState({ error: expect.stringContaining("was deleted") });
  expect(await client.list("deleted")).toEqual([]);
  await pollValue(editor.countRecords).toBe(0);
});

test("edits do not reach a log of the same name in another cluster", async () => {
  const { tab, proxy } = await editOffline("foreign");
  const other = await Cluster.start({}, "--servers=1", "--controllers=1");
  onTestFinished(() => other.remove());
  const [{ httpUrl }] = await other.getServers();
  const otherProxy = await FaultProxy.start(httpUrl);
  onTestFinished(() => otherProxy.stop());
  otherProxy.setOnline(false);
  const restored = await reopenEditor(tab, otherProxy, "foreign");
  await restored.waitForState({ text: "saved unsaved" });
  otherProxy.setOnline(true);
  await restored.waitForState({
    error: expect.stringContaining("bootstrapId"),
  });
  const online = await reopenEditor(tab, otherProxy, "foreign");
  await online.waitForState({ text: "", saveState: "saved" });
  expect(await openClient(httpUrl).list("")).toEqual([]);

  proxy.setOnline(true);
  const original = await reopenEditor(tab, proxy, "foreign");
  await original.waitForState({ text: "saved unsaved", saveState: "saved" });
});

test("persist: false stores nothing, and discardStoredChanges removes what was stored", async () => {
  for (const persist of [false, true]) {
    const log = `discarded/${persist}`;
    const { proxy, tab } = await editOffline(log, { persist });
    if (persist) {
      await tab.evaluate(() =>
        (gemlog as unknown as PageExports).discardStoredChanges(),
      );
    }
    proxy.setOnline(true);
    const editor = await reopenEditor(tab, proxy, log);
    await editor.waitForState({ text: "saved", saveState: "saved" });
  }
});

test("a failure of IndexedDB is reported once, and saving continues", async () => {
  const [proxy, tab] = [await startProxy(), await openTab()];
  await tab.addInitScript(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("the disk is full", "QuotaExceededError");
    };
  });
  const editor = await reopenEditor(tab, proxy, "full");
  await editor.waitForState({ saveState: "saved" });
  for (const text of ["one", " two"]) {
    await editor.appendText(text);
    await editor.waitForState({ saveState: "saved" });
  }
  expect((await editor.getState()).errors).toEqual([
    expect.stringContaining("the disk is full"),
  ]);
  expect(await readText("full")).toBe("one two");
});

test("a save that a reachable server cannot complete shows its reason", async () => {
  const proxy = await startProxy();
  const { provider, saveText } = await loadEditor(
    openClient(proxy.url),
    "stalled",
  );
  let refusing = true;
  for (let count = 0; count < 1000; count++) {
    proxy.injectFault(
      { status: 503, code: "unavailable" },
      (head) => refusing && isDocumentAppend(head),
    );
  }
  const save = saveText("edit");
  await pollValue(() => provider.error?.message).toMatch(
    /log=stalled .*injected/,
  );
  expect(provider.saveState).toBe("offline");
  refusing = false;
  await save;
  await pollValue(() => [provider.saveState, provider.error]).toEqual([
    "saved",
    undefined,
  ]);
});
