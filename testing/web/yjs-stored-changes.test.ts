/** The changes that a page keeps in IndexedDB reach their log, and nobody else. */

import type { Page } from "playwright-core";
import {
  afterAll,
  beforeAll,
  describe,
  expect,
  onTestFinished,
  test,
  vi,
} from "vitest";
import { startBrowser, type ClientBrowser } from "./browser.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy, isAppend } from "./fault-proxy.js";
import { loadEditor } from "./yjs-fixtures.js";
import type { WorkspaceOptions } from "./yjs-page-workload.js";

vi.setConfig({ testTimeout: 120_000 });

declare const gemlog: typeof import("./yjs-page-workload.js") &
  typeof import("@gemlog/client");

let clusters: Cluster[];
let url: string;
let secureUrl: string;
let browser: ClientBrowser;
let tokens: Record<"ada" | "viewer" | "stranger", string>;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  browser = await startBrowser("yjs-page-workload.ts");
  clusters = await Promise.all(
    [[], ["--secure"]].map((options) =>
      Cluster.start({}, "--servers=1", "--controllers=1", ...options),
    ),
  );
  [url, secureUrl] = await Promise.all(
    clusters.map(async (cluster) => (await cluster.getServers())[0].httpUrl),
  );
  const [ada, viewer, stranger] = await Promise.all([
    clusters[1].createToken("ada", "read,append", "--prefix="),
    clusters[1].createToken("viewer", "read", "--prefix="),
    clusters[1].createToken("stranger", "read,append", "--prefix=stranger/"),
  ]);
  tokens = { ada, viewer, stranger };
});

afterAll(() =>
  Promise.all([
    browser?.close(),
    ...(clusters ?? []).map((cluster) => cluster.remove()),
  ]),
);

async function startProxy(
  serverUrl: string,
  online = true,
): Promise<FaultProxy> {
  const proxy = await FaultProxy.start(serverUrl);
  onTestFinished(() => proxy.stop());
  proxy.setOnline(online);
  return proxy;
}

async function openTab(): Promise<Page> {
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  return tab;
}

/** Reloads `tab`, and opens the documents under `prefix` in it. */
async function reopenWorkspace(
  tab: Page,
  { url }: FaultProxy,
  prefix: string,
  options?: Partial<WorkspaceOptions>,
) {
  await tab.reload();
  const handle = await tab.evaluateHandle(
    (options) => new gemlog.PageWorkspace(options),
    { url, prefix, ...options },
  );
  const getState = () => handle.evaluate((page) => page.getState());
  return {
    handle,
    getState,
    appendText: (text: string, name?: string) =>
      handle.evaluate(
        (page, [text, name]) => page.appendText(text!, name),
        [text, name],
      ),
    waitForState: (expected: object) =>
      pollValue(getState).toMatchObject(expected),
  };
}

/** Returns a page that has saved "saved". */
async function saveDocument(
  prefix: string,
  serverUrl = url,
  options?: Partial<WorkspaceOptions>,
) {
  const [proxy, tab] = [await startProxy(serverUrl), await openTab()];
  const page = await reopenWorkspace(tab, proxy, prefix, options);
  await page.appendText("saved");
  await page.waitForState({ saveState: "saved" });
  const disconnect = async () => {
    proxy.setOnline(false);
    await page.waitForState({ isOffline: true });
  };
  return { proxy, tab, page, disconnect };
}

const countRecords = (tab: Page, prefix: string) =>
  tab.evaluate(
    async (prefix) => (await gemlog.listRecords(prefix)).length,
    prefix,
  );

const loadRoot = (prefix: string, serverUrl = url) =>
  loadEditor(
    openClient(serverUrl, { getToken: () => tokens.ada }),
    `${prefix}root`,
    { snapshotThresholdBytes: Infinity },
  );

test("edits after an empty first token belong to the subject that signs in", async () => {
  const [proxy, tab] = [await startProxy(secureUrl), await openTab()];
  const first = await reopenWorkspace(tab, proxy, "late/", { token: "" });
  await first.appendText("early");
  await first.handle.evaluate(
    (page, token) => (page.options.token = token),
    tokens.ada,
  );
  await first.waitForState({ saveState: "saved" });
  proxy.setOnline(false);
  await first.appendText(" offline");
  await tab.reload();
  proxy.setOnline(true);

  const next = await reopenWorkspace(tab, proxy, "late/", { token: "" });
  expect(await next.handle.evaluate((page) => page.tryFlush(2500))).toBe(false);
  await next.waitForState({ texts: { root: "" } });

  const ada = await reopenWorkspace(tab, proxy, "late/", { token: tokens.ada });
  await ada.waitForState({
    texts: { root: "early offline" },
    saveState: "saved",
  });
});

test("a record without a subject goes only to a user who may edit its document", async () => {
  const [proxy, tab] = [await startProxy(secureUrl), await openTab()];
  await tab.evaluate(() => {
    const doc = new gemlog.Y.Doc();
    doc.getText().insert(0, "private");
    return gemlog.putLegacyRecord(
      "ownerless/root",
      "",
      gemlog.Y.encodeStateAsUpdate(doc),
    );
  });
  const open = (token: string) =>
    reopenWorkspace(tab, proxy, "ownerless/", { token });

  for (const token of ["", tokens.stranger]) {
    const page = await open(token);
    expect(await page.handle.evaluate((page) => page.tryFlush(2500))).toBe(
      false,
    );
    expect((await page.getState()).texts).toEqual({ root: "" });
  }
  await (
    await open(tokens.viewer)
  ).waitForState({ texts: { root: "" }, saveState: "saved" });
  await (
    await open(tokens.ada)
  ).waitForState({ texts: { root: "private" }, saveState: "saved" });

  expect((await loadRoot("ownerless/", secureUrl)).getText()).toBe("private");
  await pollValue(() => countRecords(tab, "ownerless/")).toBe(0);
});

test("a record without a subject is saved after a temporary refusal", async () => {
  const [proxy, tab] = [await startProxy(secureUrl, false), await openTab()];
  const first = await reopenWorkspace(tab, proxy, "retried/", { token: "" });
  await first.appendText("early");
  await tab.reload();
  proxy.setOnline(true);
  proxy.injectFault(
    { status: 507, code: "storage-full" },
    (head) => head["producer-seq"] !== undefined,
  );

  const next = await reopenWorkspace(tab, proxy, "retried/", {
    token: tokens.ada,
  });

  await next.handle.evaluate((page) => page.provider.flush());
  expect((await loadRoot("retried/", secureUrl)).getText()).toBe("early");
});

test("a page whose cluster accepts an empty token shows its edits offline", async () => {
  const { proxy, tab, page, disconnect } = await saveDocument("public/", url, {
    token: "",
  });
  await disconnect();
  await page.appendText(" offline");

  const next = await reopenWorkspace(tab, proxy, "public/", { token: "" });

  await next.waitForState({ texts: { root: "saved offline" } });
  await next.appendText(" again");
  const last = await reopenWorkspace(tab, proxy, "public/", { token: "" });
  await last.waitForState({ texts: { root: "saved offline again" } });
});

test("a stored document of over 10 MiB is saved, and a later edit too", async () => {
  const [proxy, tab] = [await startProxy(url), await openTab()];
  await tab.evaluate(() => {
    const doc = new gemlog.Y.Doc();
    for (let index = 0; index < 12; index++) {
      doc.getArray("images").push([new Uint8Array(1_000_000)]);
    }
    return gemlog.putLegacyRecord(
      "large/root",
      "",
      gemlog.Y.encodeStateAsUpdate(doc),
    );
  });

  const page = await reopenWorkspace(tab, proxy, "large/", {
    snapshotThresholdBytes: Infinity,
  });
  await page.appendText("later");

  await pollValue(async () => {
    const { errorCode, saveState } = await page.getState();
    return errorCode === "too-large" || saveState === "saved";
  }).toBe(true);
  const { doc, getText } = await loadRoot("large/");
  expect([doc.getArray("images").length, getText()]).toEqual([12, "later"]);
});

test.each(["cleared", "discarded"])(
  "edits survive a reload after the stored changes were %s",
  async (cause) => {
    const { proxy, tab, page, disconnect } = await saveDocument(`${cause}/`);
    await disconnect();
    await page.appendText(" before");
    await pollValue(() => countRecords(tab, `${cause}/`)).toBeGreaterThan(0);
    if (cause === "cleared") {
      const session = await tab.context().newCDPSession(tab);
      await session.send("Storage.clearDataForOrigin", {
        origin: browser.origin,
        storageTypes: "indexeddb",
      });
    } else {
      await (await openTab()).evaluate(() => gemlog.discardStoredChanges());
    }
    await page.appendText(" after");
    await pollValue(() =>
      tab.evaluate(
        async (prefix) =>
          (await gemlog.listRecords(prefix))
            .map(({ update }) => new TextDecoder().decode(update))
            .join(),
        `${cause}/`,
      ),
    ).toContain("before");

    const next = await reopenWorkspace(tab, proxy, `${cause}/`);
    proxy.setOnline(true);

    await next.waitForState({ saveState: "saved" });
    expect((await loadRoot(`${cause}/`)).getText()).toBe("saved before after");
  },
);

test("a stored change whose predecessor is lost is kept in the log, and reported", async () => {
  const [proxy, tab] = [await startProxy(url, false), await openTab()];
  const predecessor = await tab.evaluate(async () => {
    const { Y } = gemlog;
    const doc = new Y.Doc();
    doc.getText().insert(0, "lost");
    const [first, stateVector] = [
      Y.encodeStateAsUpdate(doc),
      Y.encodeStateVector(doc),
    ];
    doc.getText().insert(4, " hidden");
    await gemlog.putLegacyRecord(
      "orphan/root",
      "",
      Y.encodeStateAsUpdate(doc, stateVector),
    );
    return [...first];
  });
  const page = await reopenWorkspace(tab, proxy, "orphan/");
  await page.waitForState({ isOffline: true });
  expect(await page.handle.evaluate((page) => page.tryFlush(500))).toBe(false);
  expect(await page.getState()).toMatchObject({ hasUnsavedChanges: true });

  proxy.setOnline(true);

  await page.waitForState({
    hasUnsavedChanges: false,
    errors: [expect.stringContaining("stay hidden")],
  });
  await openClient(url).append(
    "orphan/root",
    Uint8Array.of(predecessor.length, ...predecessor),
  );
  expect((await loadRoot("orphan/")).getText()).toBe("lost hidden");
});

test("flush waits for the edit that a destroyed provider has left", async () => {
  const { proxy, tab, page } = await saveDocument("left/");
  proxy.setOnline(false);
  await page.handle.evaluate((page) => {
    page.appendText(" unsaved");
    page.destroyProviders();
  });
  await pollValue(() => countRecords(tab, "left/")).toBeGreaterThan(0);

  const next = await reopenWorkspace(tab, proxy, "left/");

  expect(await next.handle.evaluate((page) => page.tryFlush(2500))).toBe(false);
  await next.waitForState({
    hasUnsavedChanges: true,
    texts: { root: "saved unsaved" },
  });
});

/** Keeps a transaction of another tab open, until the result is called. */
async function blockDatabase() {
  const blocker = await openTab();
  await blocker.evaluate(
    () =>
      new Promise<void>((resolve) => {
        const request = indexedDB.open("gemlog");
        request.onsuccess = () => {
          const store = request.result
            .transaction("yjs-changes", "readwrite")
            .objectStore("yjs-changes");
          const keepRunning = () => {
            store.count().onsuccess = keepRunning;
          };
          store.count().onsuccess = () => resolve(keepRunning());
        };
      }),
  );
  return () => blocker.reload();
}

test.each([{ signsOut: false }, { signsOut: true }])(
  "an edit whose write waits for another tab's survives a reload, unless signsOut=$signsOut",
  async ({ signsOut }) => {
    const prefix = `queued-${signsOut}/`;
    const { proxy, tab, page, disconnect } = await saveDocument(prefix);
    await disconnect();
    const releaseDatabase = await blockDatabase();
    await page.appendText(" queued");
    if (signsOut) {
      await page.handle.evaluate((page) => void page.signOut());
    }
    await tab.reload();
    await releaseDatabase();
    proxy.setOnline(true);

    const next = await reopenWorkspace(tab, proxy, prefix);

    await next.waitForState({ saveState: "saved" });
    expect((await loadRoot(prefix)).getText()).toBe(
      signsOut ? "saved" : "saved queued",
    );
    expect(await tab.evaluate(() => localStorage.length)).toBe(0);
  },
);

test("a sign-out in the task of the last edit leaves no record", async () => {
  const { tab, page, disconnect } = await saveDocument("sign-out/");
  await disconnect();

  await page.handle.evaluate((page) => {
    page.appendText(" private");
    return page.signOut();
  });

  await tab.reload();
  expect(await countRecords(tab, "sign-out/")).toBe(0);
});

test("an offline reload shows a subdocument that alone was edited, and the root's flush saves it", async () => {
  const { proxy, tab, page, disconnect } = await saveDocument("nested/");
  await page.handle.evaluate((page) => {
    page.placeSubdocument("page");
    return page.provider.flush();
  });
  await disconnect();
  await page.appendText("offline", "page");

  const next = await reopenWorkspace(tab, proxy, "nested/");

  await next.waitForState({ texts: { root: "saved", page: "offline" } });
  proxy.setOnline(true);
  await next.handle.evaluate((page) => page.provider.flush());
  expect((await loadEditor(openClient(url), "nested/page")).getText()).toBe(
    "offline",
  );
  await pollValue(() => countRecords(tab, "nested/")).toBe(0);
});

test.each([{ editsInPageHide: false }, { editsInPageHide: true }])(
  "a small edit survives an unload that aborts its large checkpoint, with editsInPageHide=$editsInPageHide",
  async ({ editsInPageHide }) => {
    const prefix = `aborted-${editsInPageHide}/`;
    const { proxy, tab, page, disconnect } = await saveDocument(prefix);
    await page.handle.evaluate(({ root, provider }) => {
      root.getMap("images").set("large", new Uint8Array(2 << 20));
      return provider.flush();
    });
    await pollValue(() => countRecords(tab, prefix)).toBe(0);
    await disconnect();
    const releaseDatabase = await blockDatabase();

    await page.handle.evaluate((page, editsInPageHide) => {
      const edit = () => page.appendText(" offline");
      return editsInPageHide ? addEventListener("pagehide", edit) : edit();
    }, editsInPageHide);
    await tab.reload();

    await releaseDatabase();
    proxy.setOnline(true);
    const next = await reopenWorkspace(tab, proxy, prefix);
    await next.handle.evaluate((page) => page.provider.flush());
    expect((await loadRoot(prefix)).getText()).toBe("saved offline");
  },
);

test("each offline edit is written with strict durability, and persistence is requested", async () => {
  const { tab, page, disconnect } = await saveDocument("strict/");
  await disconnect();
  const calls = await tab.evaluateHandle(() => {
    const calls = { strictTexts: [] as string[], persistCount: 0 };
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record: { update: Uint8Array }) {
      if (this.transaction.durability === "strict") {
        calls.strictTexts.push(new TextDecoder().decode(record.update));
      }
      return put.call(this, record);
    };
    navigator.storage.persist = () => Promise.resolve(++calls.persistCount > 0);
    return calls;
  });

  for (const text of ["first", "second", "third"]) {
    await page.appendText(text);
  }

  await pollValue(async () =>
    (await calls.jsonValue()).strictTexts.join().match(/first|second|third/g),
  ).toEqual(["first", "second", "third"]);
  expect((await calls.jsonValue()).persistCount).toBe(1);
});

/** Leaves an offline edit of the new subdocument `page` in IndexedDB. */
async function editSubdocumentOffline(
  ...parameters: Parameters<typeof saveDocument>
) {
  const saved = await saveDocument(...parameters);
  await saved.disconnect();
  await saved.page.handle.evaluate((page) => page.placeSubdocument("page"));
  await saved.page.appendText("offline", "page");
  return saved;
}

test("the root's flush saves the stored edit of a subdocument that is not opened", async () => {
  const { proxy, tab } = await editSubdocumentOffline("lazy/");
  const next = await reopenWorkspace(tab, proxy, "lazy/", {
    opensOnDemand: true,
  });
  await next.waitForState({ texts: { root: "saved" } });
  proxy.setOnline(true);

  await next.handle.evaluate(async (page) => {
    await page.provider.flush();
    await page.signOut();
  });

  expect(await next.getState()).toMatchObject({ errors: [] });
  expect((await loadEditor(openClient(url), "lazy/page")).getText()).toBe(
    "offline",
  );
});

test("the refused edit of a subdocument that is not opened is reported and kept", async () => {
  const prefix = "lazy-refused/";
  const token = await clusters[1].createToken(
    "ada",
    "read,append",
    `--prefix=${prefix}root`,
  );
  const { proxy, tab } = await editSubdocumentOffline(prefix, secureUrl, {
    token,
  });
  await tab.reload();
  proxy.setOnline(true);

  const next = await reopenWorkspace(tab, proxy, prefix, {
    token,
    opensOnDemand: true,
  });

  await next.waitForState({
    saveState: "saved",
    errors: [expect.stringContaining(`${prefix}page`)],
  });
  expect(await countRecords(tab, `${prefix}page`)).toBeGreaterThan(0);
});

/** Reloads `tab` online without opening a subdocument, and flushes the root. */
async function flushUnopened(tab: Page, proxy: FaultProxy, prefix: string) {
  await tab.reload();
  proxy.setOnline(true);
  const next = await reopenWorkspace(tab, proxy, prefix, {
    opensOnDemand: true,
  });
  await next.handle.evaluate((page) => page.provider.flush());
  return next;
}

const readText = async (log: string) =>
  (await loadEditor(openClient(url), log)).getText();

test("the root saves a document that was edited before it became a subdocument", async () => {
  const { proxy, tab, page, disconnect } = await saveDocument("draft/", url, {
    opensOnDemand: true,
  });
  await disconnect();
  const draft = await page.handle.evaluateHandle(({ client }) => {
    const doc = new gemlog.Y.Doc({ guid: "page" });
    new gemlog.GemlogProvider(client, "draft/page", doc);
    doc.getText().insert(0, "draft");
    return doc;
  });
  await pollValue(() => countRecords(tab, "draft/page")).toBe(1);

  await page.handle.evaluate(({ root }, draft) => {
    draft.shouldLoad = false; // The workspace must not add a second provider.
    root.getMap("pages").set("page", draft);
  }, draft);

  await flushUnopened(tab, proxy, "draft/");
  expect(await readText("draft/page")).toBe("draft");
});

test("the root saves a subdocument that another page has opened by itself", async () => {
  const { proxy, tab } = await editSubdocumentOffline("alone/");
  await tab.reload();
  await tab.evaluate(async (url) => {
    const client = new gemlog.GemlogClient({ urls: [url] });
    const doc = new gemlog.Y.Doc();
    new gemlog.GemlogProvider(client, "alone/page", doc);
    await new Promise((resolve) => doc.once("update", resolve));
  }, proxy.url);

  await flushUnopened(tab, proxy, "alone/");

  expect(await readText("alone/page")).toBe("offline");
});

test("a refusal for an unopened subdocument does not stop the save of its parent", async () => {
  const { proxy, tab, page } = await editSubdocumentOffline("deep/");
  await page.handle.evaluate((page) => {
    const doc = new gemlog.Y.Doc({ guid: "inner" });
    page.getDocument("page").getMap("pages").set("inner", doc);
    new gemlog.GemlogProvider(page.client, "deep/inner", doc);
    doc.getText().insert(0, "refused");
  });
  await openClient(url).fence("deep/inner");
  proxy.injectFault(
    "drop-request",
    (head) => isAppend(head) && /deep(%2F|.)page/.test(head[":path"]!),
  );

  await flushUnopened(tab, proxy, "deep/");

  expect(proxy.injectedCount).toBe(1);
  expect(await readText("deep/page")).toBe("offline");
});

test("an unopened subdocument whose log is incomplete is reported and kept", async () => {
  const { proxy, tab } = await editSubdocumentOffline("lost/");
  const { provider, saveText } = await loadEditor(openClient(url), "lost/page");
  await saveText("trimmed");
  provider.destroy();
  await provider.client.trim("lost/page", 2);

  const next = await flushUnopened(tab, proxy, "lost/");

  await next.waitForState({ errors: [expect.stringContaining("lost/page")] });
  expect(await countRecords(tab, "lost/page")).toBeGreaterThan(0);
});

test("the successor of a deleted root does not save its unopened subdocument", async () => {
  const { proxy, tab } = await editSubdocumentOffline("orphan/");
  await openClient(url).delete("orphan/root");

  await flushUnopened(tab, proxy, "orphan/");

  expect(await readText("orphan/page")).toBe("");
});

test("the edit of a removed subdocument waits for its quota", async () => {
  const { proxy, page } = await editSubdocumentOffline("quota/");
  await page.handle.evaluate(({ root }) => root.getMap("pages").delete("page"));
  // The first may go to the append of the subdocument's own provider.
  for (let count = 0; count < 2; count++) {
    proxy.injectFault(
      { status: 429, code: "quota-exceeded" },
      (head) => isAppend(head) && /quota(%2F|.)page/.test(head[":path"]!),
    );
  }
  proxy.setOnline(true);

  await page.handle.evaluate((page) => page.provider.flush());

  expect(await readText("quota/page")).toBe("offline");
});

test.each(["root", "page"])(
  "a flush waits for the edit of the %s that another tab has left",
  async (name) => {
    const prefix = `closed-tab-${name}/`;
    const { proxy, page, disconnect } = await saveDocument(prefix);
    await page.handle.evaluate((page) => page.placeSubdocument("page"));
    const otherTab = await openTab();
    const other = await reopenWorkspace(otherTab, proxy, prefix);
    await other.waitForState({ texts: { page: "" }, saveState: "saved" });
    await disconnect();
    await other.appendText(" left", name);
    await otherTab.reload();

    expect(await page.handle.evaluate((page) => page.tryFlush(1000))).toBe(
      false,
    );

    proxy.setOnline(true);
    await page.handle.evaluate((page) => page.provider.flush());
    expect(await readText(prefix + name)).toContain(" left");
  },
);

test("the records of a removed subdocument go once its log has the edit", async () => {
  const { proxy, tab, page } = await editSubdocumentOffline("removed/");
  await page.handle.evaluate(({ root }) => root.getMap("pages").delete("page"));

  proxy.setOnline(true);

  await pollValue(() => countRecords(tab, "removed/")).toBe(0);
  expect((await loadEditor(openClient(url), "removed/page")).getText()).toBe(
    "offline",
  );
});

test("the records of a removed subdocument stay if its client closes first", async () => {
  const { tab, page } = await editSubdocumentOffline("cut/");

  await page.handle.evaluate(({ root, client }) => {
    root.getMap("pages").delete("page");
    client.close();
  });

  expect(await countRecords(tab, "cut/page")).toBeGreaterThan(0);
});

test("another cluster gets nothing from a destroyed provider, and gets later offline edits", async () => {
  const options = { token: tokens.ada };
  const { tab, page, disconnect } = await saveDocument(
    "foreign/",
    secureUrl,
    options,
  );
  await disconnect();
  await page.appendText(" unsaved");
  const proxy = await startProxy(url, false);
  const destroyed = await reopenWorkspace(tab, proxy, "foreign/", options);
  await destroyed.waitForState({ texts: { root: "saved unsaved" } });

  await destroyed.handle.evaluate((page) => page.destroyProviders());
  proxy.setOnline(true);

  await pollValue(
    async () =>
      (await destroyed.getState()).errors.length +
      (await openClient(url).list("foreign/")).length,
  ).toBe(1);
  expect(await openClient(url).list("foreign/")).toEqual([]);
  await (
    await reopenWorkspace(tab, proxy, "foreign/", options)
  ).waitForState({ saveState: "saved" });
  await pollValue(() =>
    tab.evaluate(async () =>
      (await gemlog.listRecords("foreign/")).every(
        ({ isForeign }) => isForeign,
      ),
    ),
  ).toBe(true);
  proxy.setOnline(false);
  const offline = await reopenWorkspace(tab, proxy, "foreign/", options);
  await offline.waitForState({
    isOffline: true,
    hasUnsavedChanges: false,
    texts: { root: "" },
  });
  await offline.appendText("new");
  proxy.setOnline(true);
  await offline.waitForState({ saveState: "saved" });
  expect((await loadRoot("foreign/")).getText()).toBe("new");
});

test.each(["destroy", "close"] as const)(
  "an offline edit survives a reload if its observer calls %s",
  async (method) => {
    const prefix = `observer-${method}/`;
    const { proxy, tab, page, disconnect } = await saveDocument(prefix);
    await disconnect();

    await page.handle.evaluate((page, method) => {
      page.root
        .getText()
        .observe(() =>
          method === "close" ? page.client.close() : page.provider.destroy(),
        );
      page.appendText(" last");
    }, method);

    await flushUnopened(tab, proxy, prefix);
    expect((await loadRoot(prefix)).getText()).toBe("saved last");
  },
);

test("a deleted value of 11 MiB does not block the edits of an unopened subdocument", async () => {
  const prefix = "lazy-large/";
  const { proxy, tab, page } = await editSubdocumentOffline(prefix);
  await page.handle.evaluate((page) => {
    const images = page.getDocument("page").getMap("images");
    images.set("photo", new Uint8Array(11 << 20));
  });
  await page.handle.evaluate((page) =>
    page.getDocument("page").getMap("images").delete("photo"),
  );
  await page.appendText(" later", "page");
  await countRecords(tab, prefix); // Waits for the writes, which exceed the backup of an unload.

  const next = await flushUnopened(tab, proxy, prefix);

  expect(await next.getState()).toMatchObject({ errors: [] });
  const reader = await loadEditor(openClient(url), `${prefix}page`);
  expect(reader.getText()).toBe("offline later");
});

/** Leaves a record of release 0.3.0 for the subdocument `page` in `pageLog`, and one for an unrelated document. */
async function flushLegacySubdocument(prefix: string, pageLog: string) {
  const { proxy, tab, page } = await saveDocument(prefix);
  await page.handle.evaluate((page) => {
    page.placeSubdocument("page");
    return page.provider.flush();
  });
  await tab.evaluate(
    async (logs) => {
      const doc = new gemlog.Y.Doc();
      doc.getText().insert(0, "legacy");
      for (const log of logs) {
        await gemlog.putLegacyRecord(
          log,
          "",
          gemlog.Y.encodeStateAsUpdate(doc),
        );
      }
    },
    [pageLog, `${prefix}unrelated`],
  );

  const next = await flushUnopened(tab, proxy, prefix);

  await next.waitForState({ saveState: "saved", errors: [] });
  expect(await countRecords(tab, `${prefix}unrelated`)).toBe(1);
  return (await loadEditor(openClient(url), pageLog)).getText();
}

test("the root saves what release 0.3.0 has left in the log with a subdocument's guid", async () => {
  expect(await flushLegacySubdocument("legacy-guid/", "legacy-guid/page")).toBe(
    "legacy",
  );
});

describe("if the name of that log lacks the guid", () => {
  let text: string;

  test("the root stays saved", async () => {
    text = await flushLegacySubdocument("legacy-name/", "legacy-name/other");
  });

  // The record names no ancestor, and only the application knows that log.
  test.fails("the root saves what release 0.3.0 has left there", () => {
    expect(text).toBe("legacy");
  });
});

test.each([{ isDeleted: false }, { isDeleted: true }])(
  "an open tab keeps the edit of a tab that never loaded the document, with isDeleted=$isDeleted",
  async ({ isDeleted }) => {
    const prefix = `never-loaded-${isDeleted}/`;
    const { proxy, page, disconnect } = await saveDocument(prefix);
    await disconnect();
    if (isDeleted) {
      await openClient(url).delete(`${prefix}root`);
      await (await loadRoot(prefix)).saveText("recreated");
    }
    const otherTab = await openTab();
    await (await reopenWorkspace(otherTab, proxy, prefix)).appendText("new");
    await otherTab.reload();
    expect(await page.handle.evaluate((page) => page.tryFlush(500))).toBe(
      false,
    );

    proxy.setOnline(true);

    await page.waitForState(
      isDeleted ? { errorCode: "deleted" } : { saveState: "saved" },
    );
    if (isDeleted) {
      await flushUnopened(otherTab, proxy, prefix);
    }
    expect((await loadRoot(prefix)).getText()).toContain("new");
  },
);

// See journal/yjs-records-of-an-unloaded-document.md.
describe.each([{ isDeleted: false }, { isDeleted: true }])(
  "if a new offline page finds the edits of a loaded and of a never loaded page, with isDeleted=$isDeleted",
  ({ isDeleted }) => {
    let storedText: string;

    test("it shows the document, and reports any deletion once it is online", async () => {
      const prefix = `mixed-records-${isDeleted}/`;
      const { proxy, tab, page, disconnect } = await saveDocument(prefix);
      await pollValue(() => countRecords(tab, prefix)).toBe(0);
      await disconnect();
      if (isDeleted) {
        await openClient(url).delete(`${prefix}root`);
        await (await loadRoot(prefix)).saveText("recreated");
      }
      const otherTab = await openTab();
      const other = await reopenWorkspace(otherTab, proxy, prefix);
      await other.waitForState({ isOffline: true });
      await other.appendText("new");
      await countRecords(otherTab, prefix); // Waits for the writes.
      await otherTab.reload();
      await page.appendText(" old");
      await countRecords(tab, prefix);
      const next = await reopenWorkspace(tab, proxy, prefix);
      await next.waitForState({
        texts: { root: expect.stringContaining("saved old") },
      });
      expect((await next.getState()).texts.root).toContain("new");

      proxy.setOnline(true);

      await next.waitForState(
        isDeleted ? { errorCode: "deleted" } : { saveState: "saved" },
      );
      await countRecords(tab, prefix);
      await flushUnopened(otherTab, proxy, prefix);
      storedText = (await loadRoot(prefix)).getText();
      expect(storedText.includes("old")).toBe(!isDeleted);
    });

    (isDeleted ? test.fails : test)(
      "the log gets the edit of the never loaded page",
      () => {
        expect(storedText).toContain("new");
      },
    );
  },
);
