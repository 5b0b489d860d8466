/** A change that only a snapshot has reaches the log only if an edit depends on it. */

import { RejectedError, type GemlogClient } from "@gemlog/client";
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
import * as Y from "yjs";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { encodeState } from "../../client/browser/src/yjs/snapshot-format.js";
import { startBrowser, type ClientBrowser } from "./browser.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { FaultProxy } from "./fault-proxy.js";
import { compactAndTrim, loadEditor, openEditor } from "./yjs-fixtures.js";
import {
  delaySnapshotChecks,
  type WorkspaceOptions,
} from "./yjs-page-workload.js";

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

const deleteWord = (index: number) => (doc: Y.Doc) =>
  doc.getText().delete(index, 4);

const prependWord = (doc: Y.Doc) => doc.getText().insert(0, "bad ");

/** Saves `text`, and stores a snapshot that also has `change`. */
async function storeWrongSnapshot(
  log: string,
  text: string,
  change: (doc: Y.Doc) => void = deleteWord(0),
) {
  const { provider, doc, saveText } = await loadDocument(log);
  await saveText(text);
  provider.destroy();
  change(doc);
  await putSnapshot(provider.client, log, doc);
}

async function putSnapshot(client: GemlogClient, log: string, doc: Y.Doc) {
  await client.putSnapshot(
    log,
    await client.getLastEntryNumber(log),
    await encodeState({
      update: Y.encodeStateAsUpdateV2(doc),
      hasDeletedContent: false,
    }),
  );
}

async function replaceWrongSnapshot(log: string): Promise<void> {
  const { provider } = await loadDocument(log);
  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
  provider.destroy();
}

/** Makes the first background check of a snapshot wait for `resumed`, or forever. */
function blockFirstCheck(
  client: GemlogClient,
  resumed = new Promise(() => undefined),
): GemlogClient {
  delaySnapshotChecks(client, () => {
    Reflect.deleteProperty(client, "getSnapshotCatalog");
    return resumed;
  });
  return client;
}

/** Returns an editor whose check of its snapshot waits for `resumeCheck`. */
async function loadWithPausedCheck(log: string, doc?: Y.Doc) {
  let resumeCheck!: (value?: unknown) => void;
  const resumed = new Promise((resolve) => (resumeCheck = resolve));
  const client = blockFirstCheck(openClient(url), resumed);
  const editor = await loadEditor(client, log, {}, doc);
  await waitForCheck(client);
  return { ...editor, resumeCheck };
}

/** Waits until the log has the entries that `edit` causes. They need not count as saved. */
async function appendEdit(log: string, edit: () => unknown): Promise<void> {
  const client = openClient(url);
  const entryNumber = await client.getLastEntryNumber(log);
  await edit();
  await pollValue(() => client.getLastEntryNumber(log)).toBeGreaterThan(
    entryNumber,
  );
}

async function waitForCheck(client: GemlogClient): Promise<void> {
  await pollValue(() => Object.hasOwn(client, "getSnapshotCatalog")).toBe(
    false,
  );
}

/** Loads a page whose checks of snapshots wait forever. */
function loadUnchecked(tab: Page, options: WorkspaceOptions) {
  return tab.evaluateHandle(async (options) => {
    const page = new gemlog.PageWorkspace(options);
    gemlog.delaySnapshotChecks(page.client, () => new Promise(() => undefined));
    await new Promise((resolve) => page.provider.once("sync", resolve));
    return page;
  }, options);
}

async function openUncheckedTab(prefix: string) {
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  const options = { url: proxy.url, prefix };
  return { tab, proxy, options, page: await loadUnchecked(tab, options) };
}

/** Leaves unsaved edits in a tab that has not checked the wrong snapshot, and replaces that. */
async function storeCheckpoint(prefix: string, deletionLength: number) {
  const { tab, proxy, options, page } = await openUncheckedTab(prefix);
  await page.evaluate((page, deletionLength) => {
    page.root.getText().delete(0, deletionLength);
    page.appendText("!");
    page.destroyProviders();
    page.client.close();
  }, deletionLength);
  await tab.reload();
  await replaceWrongSnapshot(`${prefix}root`);
  return { tab, proxy, options };
}

test("an edit from before the load does not append the snapshot's deletion", async () => {
  await storeWrongSnapshot("early", "one two");
  const client = blockFirstCheck(openClient(url));

  await appendEdit("early", () =>
    openEditor(client, "early").text.insert(0, "!"),
  );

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

/** Returns a disconnected editor that has opened from a snapshot with `change`, and has not checked it. */
async function openUnchecked(log: string, change: (doc: Y.Doc) => void) {
  await storeWrongSnapshot(log, "one two", change);
  const client = blockFirstCheck(openClient(url));
  const editor = await loadEditor(client, log);
  await waitForCheck(client);
  editor.provider.disconnect();
  return editor;
}

test.each([{ edit: "" }, { edit: "!" }])(
  "a reconnect does not append the snapshot's insertion, with edit=$edit",
  async ({ edit }) => {
    const log = `insertion-${edit.length}`;
    const { provider, text } = await openUnchecked(log, prependWord);
    await replaceWrongSnapshot(log);
    text.insert(text.length, edit);

    provider.connect();

    await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
    expect((await loadDocument(log)).getText()).toBe(`one two${edit}`);
  },
);

test("a reader of another document's snapshot appends none of it", async () => {
  const { provider, saveText } = await loadDocument("foreign");
  await saveText("one two!");
  provider.destroy();
  const other = new Y.Doc();
  prependWord(other);
  await putSnapshot(provider.client, "foreign", other);

  await replaceWrongSnapshot("foreign");

  expect((await loadDocument("foreign")).getText()).toBe("one two!");
});

test("an edit inside one insertion of the snapshot is saved with only that one", async () => {
  const { provider, text } = await openUnchecked("adopted", (doc) => {
    prependWord(doc);
    doc.clientID++;
    doc.getText().insert(doc.getText().length, " worse");
  });
  await replaceWrongSnapshot("adopted");
  text.insert(1, "r");

  provider.connect();

  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
  const reader = await loadDocument("adopted");
  expect(reader.getText()).toBe("brad one two");
  expect(reader.errors).toEqual([]);
});

test("an edit that was appended before the check keeps the insertion that it depends on", async () => {
  const { provider, text } = await openUnchecked("dependent", prependWord);
  text.insert(1, "r");
  blockFirstCheck(provider.client);
  await appendEdit("dependent", () => provider.connect());
  provider.disconnect();
  const client = openClient(url);

  await loadEditor(client, "dependent");

  await pollValue(() => client.getLastEntryNumber("dependent")).toBe(3);
  await (await loadDocument("dependent")).provider.compact();
  expect((await loadDocument("dependent")).getText()).toBe("brad one two");
});

test("an edit beside the insertion during the snapshot's replacement is visible", async () => {
  await storeWrongSnapshot("replacing", "one two", prependWord);
  const client = openClient(url);
  const editor = openEditor(client, "replacing");
  const edited = new Promise((resolve) => {
    vi.spyOn(client, "putSnapshot").mockImplementationOnce(
      async (...parameters) => {
        editor.text.insert(1, "r");
        await editor.provider.flush();
        return client
          .putSnapshot(...parameters)
          .finally(() => resolve(undefined));
      },
    );
  });

  await edited;

  expect((await loadDocument("replacing")).getText()).toBe("brad one two");
});

/** Returns a reloaded tab with the offline edit "two", which a snapshot has too. */
async function storeOfflineEditInSnapshot(prefix: string) {
  const log = `${prefix}root`;
  const { provider, saveText } = await loadDocument(log);
  await saveText("one ");
  provider.destroy();
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  const options = { url: proxy.url, prefix };
  const state = await tab.evaluate(async (options) => {
    const page = new gemlog.PageWorkspace(options);
    await new Promise((resolve) => page.provider.once("sync", resolve));
    page.provider.disconnect();
    page.appendText("two");
    page.destroyProviders();
    page.client.close();
    return [...gemlog.Y.encodeStateAsUpdate(page.root)];
  }, options);
  const doc = new Y.Doc();
  Y.applyUpdate(doc, new Uint8Array(state));
  await putSnapshot(provider.client, log, doc);
  await tab.reload();
  return { tab, options };
}

test("an offline edit in IndexedDB is appended although a snapshot has it", async () => {
  const prefix = "author/";
  const log = `${prefix}root`;
  const { tab, options } = await storeOfflineEditInSnapshot(prefix);

  await tab.evaluateHandle(
    (options) => new gemlog.PageWorkspace(options),
    options,
  );

  await pollValue(() =>
    tab.evaluate((prefix) => gemlog.listRecords(prefix), prefix),
  ).toEqual([]);
  await (await loadDocument(log)).provider.compact();
  expect((await loadDocument(log)).getText()).toBe("one two");
});

test("an edit beside the insertion is visible once it is saved, after the replacement", async () => {
  await storeWrongSnapshot("closed", "one two", prependWord);
  const { provider, text, resumeCheck } = await loadWithPausedCheck("closed");
  await replaceWrongSnapshot("closed");

  await appendEdit("closed", () => text.insert(1, "r"));

  expect((await loadDocument("closed")).getText()).toBe("one two");
  expect(provider.hasUnsavedChanges).toBe(true);
  resumeCheck();
  await provider.flush();
  provider.client.close();
  expect((await loadDocument("closed")).getText()).toBe("brad one two");
});

test("a reload saves an edit beside the insertion whose page has crashed unchecked", async () => {
  const prefix = "crashed/";
  const log = `${prefix}root`;
  await storeWrongSnapshot(log, "one two", prependWord);
  const { tab, page, options } = await openUncheckedTab(prefix);
  await replaceWrongSnapshot(log);
  await appendEdit(log, () =>
    page.evaluate(({ root, provider }) => {
      root.getText().insert(1, "r");
      // A crash runs neither timers nor `pagehide` listeners.
      queueMicrotask(() =>
        Object.assign(provider["store"]!, { writeCheckpoint() {} }),
      );
    }),
  );
  await tab.reload();

  await tab.evaluate(
    (options) => new gemlog.PageWorkspace(options).provider.flush(),
    options,
  );

  expect((await loadDocument(log)).getText()).toBe("brad one two");
});

test("an offline edit that only IndexedDB and an unchecked snapshot have is unsaved", async () => {
  const prefix = "unchecked-author/";
  const { tab, options } = await storeOfflineEditInSnapshot(prefix);

  const page = await loadUnchecked(tab, options);

  expect(await page.evaluate((page) => page.getState())).toMatchObject({
    texts: { root: "one two" },
    saveState: "saving",
    hasUnsavedChanges: true,
  });
});

test("a correct snapshot is saved once its check has passed, without a second append", async () => {
  await storeWrongSnapshot("correct", "one two", () => undefined);
  const { provider, text, resumeCheck } = await loadWithPausedCheck("correct");
  expect(provider).toMatchObject({
    saveState: "saving",
    hasUnsavedChanges: false,
  });
  await appendEdit("correct", () => text.insert(7, "!"));

  resumeCheck();

  await provider.flush();
  expect(provider.saveState).toBe("saved");
  expect(await provider.client.getLastEntryNumber("correct")).toBe(2);
});

test("an edit after the error is saved, and the document is never `saved`", async () => {
  await storeWrongSnapshot("later", "one two");
  const { provider, saveText } = openEditor(openClient(url), "later");
  const states = new Set<string>();
  provider.on("save-state", ({ state }) => states.add(state));
  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);

  await saveText("!");

  expect((await loadDocument("later")).getText()).toBe("one two!");
  expect(states).toEqual(new Set(["saving", "offline"]));
});

/** Opens a subdocument of `parent`, in the log that its guid names. */
function loadSubdocument(parent: Y.Doc, key: string) {
  const doc = parent.getMap<Y.Doc>("pages").get(key)!;
  return loadEditor(openClient(url), doc.guid, {}, doc);
}

test.each([{ isChecked: false }, { isChecked: true }])(
  "an edit in a subdocument that only the snapshot has is reachable, with isChecked=$isChecked",
  async ({ isChecked }) => {
    const log = `parent-${isChecked}`;
    await storeWrongSnapshot(log, "one two", (doc) =>
      doc.getMap("pages").set("page", new Y.Doc({ guid: `${log}-page` })),
    );
    const { provider, doc, resumeCheck } = await loadWithPausedCheck(log);
    await replaceWrongSnapshot(log);
    if (isChecked) {
      resumeCheck();
      await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
    }

    (await loadSubdocument(doc, "page")).text.insert(0, "edit");

    resumeCheck();
    await provider.flush();
    const reader = await loadDocument(log);
    expect([...reader.doc.getMap("pages").keys()]).toEqual(["page"]);
    expect((await loadSubdocument(reader.doc, "page")).getText()).toBe("edit");
    await pollValue(() => provider.saveState).toBe("saved");
  },
);

test("a parent is not `saved` while its subdocument has a wrong snapshot's content", async () => {
  await storeWrongSnapshot("child", "one two", prependWord);
  const { provider, doc } = await loadDocument("child-parent");
  const child = doc
    .getMap<Y.Doc>("pages")
    .set("page", new Y.Doc({ guid: "child" }));
  await provider.flush();

  const { resumeCheck } = await loadWithPausedCheck("child", child);

  expect(provider.saveState).toBe("saving");
  resumeCheck();
  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
  child.destroy();
  expect(provider.saveState).toBe("saved");
});

test("the editor that replaces the snapshot appends what another's edit depends on", async () => {
  await storeWrongSnapshot("other", "one two", prependWord);
  const author = await loadEditor(blockFirstCheck(openClient(url)), "other");
  const client = openClient(url);
  vi.spyOn(client, "putSnapshot").mockImplementationOnce(
    async (...parameters) => {
      await appendEdit("other", () => author.text.insert(1, "r"));
      author.provider.disconnect();
      return client.putSnapshot(...parameters);
    },
  );

  openEditor(client, "other");

  // The entries are the text, the replacement's empty one, the edit and the insertion.
  await pollValue(() => client.getLastEntryNumber("other")).toBe(4);
  await (await loadDocument("other")).provider.compact();
  expect((await loadDocument("other")).getText()).toBe("brad one two");
});

test("an offline edit survives a snapshot that deletes its key or its parent", async () => {
  const prefix = "collected/";
  const log = `${prefix}root`;
  const { provider, doc } = await loadDocument(log);
  const fields = doc.getMap("fields");
  fields.set("title", "saved");
  fields.set("body", new Y.Text("one"));
  await provider.flush();
  provider.destroy();
  const tab = await browser.openTab();
  onTestFinished(() => tab.close());
  const proxy = await FaultProxy.start(url);
  onTestFinished(() => proxy.stop());
  const options = { url: proxy.url, prefix };
  await tab.evaluate(async (options) => {
    const page = new gemlog.PageWorkspace(options);
    await new Promise((resolve) => page.provider.once("sync", resolve));
    page.provider.disconnect();
    const fields = page.root.getMap("fields");
    fields.set("title", "offline");
    (fields.get("body") as Y.Text).insert(3, " two");
    page.destroyProviders();
    page.client.close();
  }, options);
  doc.clientID = 2 ** 32;
  fields.set("title", "bad");
  fields.delete("body");
  await putSnapshot(provider.client, log, doc);
  await tab.reload();

  const page = await tab.evaluateHandle(
    (options) => new gemlog.PageWorkspace(options),
    options,
  );

  await pollValue(() => page.evaluate((page) => page.getState())).toMatchObject(
    { errorCode: "wrong-snapshot" },
  );
  expect((await loadDocument(log)).doc.getMap("fields").toJSON()).toEqual({
    title: "offline",
    body: "one two",
  });
});

test("a key that only the snapshot sets does not delete a later value", async () => {
  const { provider, doc, text } = await openUnchecked("map", (doc) => {
    doc.clientID = 2 ** 32; // The highest id wins a conflict.
    doc.getMap("settings").set("color", "bad");
  });
  await replaceWrongSnapshot("map");
  const author = await loadDocument("map");
  author.doc.getMap("settings").set("color", "red");
  await author.provider.flush();
  text.insert(text.length, "!");

  provider.connect();

  await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
  expect(doc.getMap("settings").get("color")).toBe("bad");
  const reader = await loadDocument("map");
  expect(reader.getText()).toBe("one two!");
  expect(reader.doc.getMap("settings").get("color")).toBe("red");
});

test.each([{ opensOffline: false }, { opensOffline: true }])(
  "a checkpoint does not append the snapshot's insertion, with opensOffline=$opensOffline",
  async ({ opensOffline }) => {
    const prefix = `inserted-${opensOffline}/`;
    await storeWrongSnapshot(`${prefix}root`, "one two", prependWord);
    const { tab, proxy, options } = await storeCheckpoint(prefix, 0);
    proxy.setOnline(!opensOffline);

    const page = await tab.evaluateHandle(
      (options) => new gemlog.PageWorkspace(options),
      options,
    );

    const getState = () => page.evaluate((page) => page.getState());
    await pollValue(getState).toMatchObject({
      texts: { root: "bad one two!" },
    });
    proxy.setOnline(true);
    await pollValue(getState).toMatchObject({
      hasUnsavedChanges: false,
      errorCode: "wrong-snapshot",
    });
    expect((await loadDocument(`${prefix}root`)).getText()).toBe("one two!");
  },
);

test.each([{ opensOffline: false }, { opensOffline: true }])(
  "a checkpoint saves only the user's edits, with opensOffline=$opensOffline",
  async ({ opensOffline }) => {
    const prefix = `checkpoint-${opensOffline}/`;
    await storeWrongSnapshot(`${prefix}root`, "one two three");
    const { tab, proxy, options } = await storeCheckpoint(prefix, 4);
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
  await storeWrongSnapshot("fork", "two three", deleteWord(4));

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

  const { provider, errors, saveText } = await loadEditor(
    openClient(url),
    "unproved",
    { snapshotThresholdBytes: 1 },
  );

  await pollValue(() => errors).toMatchObject([{ code: "incomplete" }]);
  expect(provider.saveState).toBe("offline");
  await saveText("!");
  await saveText("?");
  expect(await provider.client.listSnapshots("unproved")).toEqual(snapshots);
});

/** Returns the author of a document with a correct snapshot. */
async function storeCorrectSnapshot(log: string) {
  const author = await loadDocument(log);
  await author.saveText("one two");
  await putSnapshot(author.provider.client, log, author.doc);
  return author;
}

test("conflicts with unsaved edits do not make a correct snapshot wrong", async () => {
  const author = await storeCorrectSnapshot("conflicts");
  author.doc.clientID = 2 ** 32; // The highest id wins a conflict.
  const { provider, doc, resumeCheck } = await loadWithPausedCheck("conflicts");
  const errors: Error[] = [];
  provider.on("connection-error", (error) => errors.push(error));
  const { client } = provider;
  const append = client.append.bind(client);
  /** Leaves a value unsaved that has lost a conflict, and returns the function that appends it. */
  const loseConflict = async (key: string) => {
    let resumeAppend!: (value?: unknown) => void;
    const resumed = new Promise((resolve) => (resumeAppend = resolve));
    vi.spyOn(client, "append").mockImplementationOnce((...parameters) =>
      resumed.then(() => append(...parameters)),
    );
    doc.getMap("fields").set(key, "loser");
    author.doc.getMap("fields").set(key, "winner");
    await pollValue(() => doc.getMap("fields").get(key)).toBe("winner");
    return resumeAppend;
  };
  const resumeFirstAppend = await loseConflict("first");
  const read = vi.spyOn(client, "read");
  resumeCheck();
  // The first read finds the log's end, and the second has its entries.
  await pollValue(() => read.mock.settledResults[1]?.type).toBe("fulfilled");
  const resumeSecondAppend = await loseConflict("second");

  resumeFirstAppend();
  await pollValue(() => client.getLastEntryNumber("conflicts")).toBe(4);
  await author.saveText("!");
  await pollValue(() => doc.getText().toJSON()).toBe("one two!");
  resumeSecondAppend();

  await pollValue(() => provider.saveState).toBe("saved");
  expect(errors).toEqual([]);
});

test("the check of a correct snapshot reads 10,000 entries at a time", async () => {
  const author = new Y.Doc();
  const entries: Uint8Array[] = [];
  author.on("update", (update) => entries.push(encodeEntry([update])));
  while (entries.length < 3000) {
    author.getText().insert(0, "ab");
    author.getText().delete(0, 1);
  }
  const client = openClient(url);
  await client.append("scanned", entries);
  await putSnapshot(client, "scanned", author);
  const read = vi.spyOn(client, "read");

  const { provider } = await loadEditor(client, "scanned");

  await pollValue(() => provider.saveState).toBe("saved");
  const pageEnds = read.mock.calls.flatMap(
    ([, options]) => options?.before ?? [],
  );
  expect(new Set(pageEnds)).toEqual(new Set([entries.length + 1]));
});

test("a snapshot with a deletion that only Yjs derives passes its check", async () => {
  const { provider, doc } = await loadDocument("derived");
  const body = doc.getMap("fields").set("body", new Y.Text("one"));
  await provider.flush();
  const other = await loadDocument("derived");
  body.insert(3, " two");
  other.doc.getMap("fields").delete("body");
  await Promise.all([provider.flush(), other.provider.flush()]);
  await pollValue(() => doc.getMap("fields").size).toBe(0);
  await putSnapshot(provider.client, "derived", doc);
  const snapshots = await provider.client.listSnapshots("derived");

  const reader = await loadDocument("derived");

  await pollValue(() => reader.provider.saveState).toBe("saved");
  expect(await provider.client.listSnapshots("derived")).toEqual(snapshots);
});

test.each([{ isEdited: false }, { isEdited: true }])(
  "a subdocument that is disconnected during its check does not leave its parent `saving`, with isEdited=$isEdited",
  async ({ isEdited }) => {
    const log = `disconnected-${isEdited}`;
    await storeCorrectSnapshot(log);
    const { provider, doc } = await loadDocument(`${log}-parent`);
    const childDoc = doc.getMap<Y.Doc>("pages").set("page", new Y.Doc());
    await provider.flush();
    const child = await loadWithPausedCheck(log, childDoc);
    if (isEdited) {
      await appendEdit(log, () => child.text.insert(0, "!"));
    }
    const states: string[] = [];
    provider.on("save-state", ({ state }) => states.push(state));

    child.provider.disconnect();

    expect(provider.saveState).toBe(isEdited ? "offline" : "saved");
    await pollValue(() => states).toEqual([provider.saveState]);
    child.provider.connect();
    await provider.flush();
    await pollValue(() => provider.saveState).toBe("saved");
  },
);

test.each([{ isCompacted: false }, { isCompacted: true }])(
  "a snapshot with other text under the log's ids is replaced, with isCompacted=$isCompacted",
  async ({ isCompacted }) => {
    const log = `same-ids-${isCompacted}`;
    const author = await loadDocument(log);
    await author.saveText("one");
    if (isCompacted) {
      await compactAndTrim(author.provider);
    }
    await author.saveText(" two");
    author.provider.destroy();
    const other = Object.assign(new Y.Doc(), { clientID: author.doc.clientID });
    other.getText().insert(0, "bad two");
    await putSnapshot(author.provider.client, log, other);

    const { provider, saveText } = await loadDocument(log);

    await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
    await saveText("!");
    expect(provider.saveState).toBe("offline");
    const reader = await loadDocument(log);
    expect(reader.getText()).toBe("one two!");
    await pollValue(() => reader.provider.saveState).toBe("saved");
  },
);

test.each([{ isWrong: false }, { isWrong: true }])(
  "an entry of another format does not decide the check, with isWrong=$isWrong",
  async ({ isWrong }) => {
    const log = `invalid-entry-${isWrong}`;
    await openClient(url).append(log, "hello");
    await storeWrongSnapshot(log, "one two", isWrong ? prependWord : () => {});

    const { provider } = await loadDocument(log);

    await pollValue(() => provider.error ?? provider.saveState).toEqual(
      isWrong ? expect.objectContaining(WRONG_SNAPSHOT) : "saved",
    );
    const reader = await loadDocument(log);
    expect(reader.getText()).toBe("one two");
    await pollValue(() => reader.provider.saveState).toBe("saved");
  },
);

test("a snapshot that keeps saved text waiting for a predecessor is replaced", async () => {
  await storeWrongSnapshot("pending", "one two", (doc) => {
    const [item] = doc.store.clients.get(doc.clientID) as Y.Item[];
    item.origin = Y.createID(0, 0);
  });

  await replaceWrongSnapshot("pending");

  expect((await loadDocument("pending")).getText()).toBe("one two");
});

test.each(["parent", "tombstone"])(
  "another's edit is not deleted by a reader whose snapshot has collected its %s",
  async (kind) => {
    const log = `collected-${kind}`;
    const author = await loadDocument(log);
    const body = author.doc.getMap("fields").set("body", new Y.Text("one!"));
    body.delete(3, 1);
    await author.provider.flush();
    const copy = new Y.Doc();
    Y.applyUpdate(copy, Y.encodeStateAsUpdate(author.doc));
    if (kind === "parent") {
      copy.getMap("fields").delete("body");
    } else {
      const structs = copy.store.clients.get(author.doc.clientID)!;
      structs.push(new Y.GC(structs.pop()!.id, 1));
    }
    await putSnapshot(author.provider.client, log, copy);
    const { provider, getText, saveText } = await loadDocument(log);
    await pollValue(() => provider.error).toMatchObject(WRONG_SNAPSHOT);
    body.insert(3, " two");
    await author.saveText("first");
    await pollValue(getText).toBe("first");

    provider.disconnect();
    const saved = saveText(" second");
    provider.connect();

    await saved;
    await pollValue(author.getText).toBe("first second");
    expect(body.toJSON()).toBe("one two");
  },
);

// See journal/yjs-snapshot-with-other-values.md.
describe("if a log is trimmed through an unconfirmed snapshot, and a later one contradicts a retained entry", () => {
  let savedText: string | undefined;

  test("the check of the later one ends", async () => {
    const log = "unconfirmed-base";
    const author = await loadDocument(log);
    const { client } = author.provider;
    await author.saveText("one");
    await putSnapshot(client, log, author.doc);
    await author.saveText(" two");
    author.provider.destroy();
    await client.trim(log, 2);
    const other = Object.assign(new Y.Doc(), { clientID: author.doc.clientID });
    other.getText().insert(0, "one bad");
    await putSnapshot(client, log, other);

    const { provider, getText } = await loadDocument(log);

    await pollValue(
      () =>
        provider.saveState === "saved" ||
        (provider.error instanceof RejectedError &&
          ["wrong-snapshot", "incomplete"].includes(provider.error.code)),
    ).toBe(true);
    savedText = provider.saveState === "saved" ? getText() : undefined;
  });

  test.fails("its text is not `saved`", () => {
    expect(savedText).not.toBe("one bad");
  });
});
