import { RejectedError, type GemlogClient } from "@gemlog/client";
import type { GemlogProvider } from "@gemlog/client/yjs";
import { setImmediate } from "node:timers/promises";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import * as Y from "yjs";
import { SaveProgress } from "../../client/browser/dist/yjs/save-progress.js";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { loadEditor, openEditor } from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

function addSubdocument(parent: Y.Doc, guid: string): Y.Doc {
  return parent.getMap<Y.Doc>("pages").set("page", new Y.Doc({ guid }));
}

/** Returns a saved document with the empty subdocument `LOG/page`. */
async function loadParent(log: string) {
  const editor = await loadEditor(openClient(url), log);
  const subdocument = addSubdocument(editor.doc, `${log}/page`);
  await editor.provider.flush();
  expect(editor.provider.saveState).toBe("saved");
  const states: string[] = [];
  editor.provider.on("save-state", ({ state }) => states.push(state));
  return { ...editor, subdocument, states };
}

test("an edit of a subdocument is unsaved until that has a provider", async () => {
  const { provider, subdocument, states } = await loadParent("late");

  subdocument.getText().insert(0, "edit");

  expect(provider.saveState).toBe("offline");
  expect(provider.hasUnsavedChanges).toBe(true);
  await expect(provider.flush()).rejects.toThrow("guid=late/page");
  openEditor(provider.client, "late/page", {}, subdocument);
  await provider.flush();
  const reader = await loadEditor(openClient(url), "late/page");
  expect(reader.getText()).toBe("edit");
  expect(states).toEqual(["offline", "saving", "saved"]);
});

test("earlier content of a nested subdocument is unsaved until its deletion", async () => {
  const doc = new Y.Doc();
  addSubdocument(addSubdocument(doc, "outer"), "inner")
    .getText()
    .insert(0, "edit");
  const { provider } = await loadEditor(openClient(url), "nested", {}, doc);
  expect(provider.error?.message).toContain("guid=outer");
  const [outer] = doc.subdocs;
  await loadEditor(provider.client, "outer", {}, outer);
  expect(provider.error?.message).toContain("guid=inner");

  doc.getMap("pages").clear();

  await provider.flush();
  expect(provider.saveState).toBe("saved");
});

test("a nested transaction that reads the root's state first is unsaved", async () => {
  const { provider, subdocument } = await loadParent("polled");
  await loadEditor(provider.client, "polled/page", {}, subdocument);
  const inner = addSubdocument(subdocument, "polled/inner");
  await provider.flush();

  inner.transact(() => inner.getText().insert(0, provider.saveState));

  expect(provider.saveState).toBe("offline");
});

test("a parent waits for the provider of a subdocument", async () => {
  const { provider, subdocument, states } = await loadParent("outage");
  const { client, proxy } = await openProxiedClient(url);
  const child = await loadEditor(client, "outage/page", {}, subdocument);
  proxy.setOnline(false);

  child.text.insert(0, "edit");

  expect(provider.saveState).toBe("saving");
  await pollValue(() => states.at(-1)).toBe("offline");
  proxy.setOnline(true);
  await provider.flush();
  expect(child.provider.hasUnsavedChanges).toBe(false);
  await pollValue(() => states.at(-1)).toBe("saved");
});

test("a subdocument stays saved after its provider ends, until its next edit", async () => {
  const { provider, subdocument } = await loadParent("ended");
  const child = await loadEditor(
    provider.client,
    "ended/page",
    {},
    subdocument,
  );
  await child.saveText("edit");

  child.provider.destroy();

  expect(provider.saveState).toBe("saved");
  child.text.delete(0, 1);
  expect(provider.saveState).toBe("offline");
});

test("a flush outlasts the deletion of an unsaved subdocument", async () => {
  const { provider, doc, subdocument } = await loadParent("deleted");
  const child = openEditor(
    provider.client,
    "deleted/page",
    { connect: false },
    subdocument,
  );
  child.text.insert(0, "edit");
  const flushed = provider.flush();

  doc.getMap("pages").clear();

  await expect(flushed).resolves.toBeUndefined();
});

test("loading a subdocument leaves a reader saved", async () => {
  const { provider, subdocument } = await loadParent("read");
  await openEditor(provider.client, "read/page", {}, subdocument).saveText(
    "edit",
  );
  const client = openClient(url);
  const reader = await loadEditor(client, "read");
  const [copy] = reader.doc.subdocs;

  copy.load();
  const child = await loadEditor(client, copy.guid, {}, copy);

  expect(child.getText()).toBe("edit");
  expect(reader.provider.saveState).toBe("saved");
});

/** Gives each loaded subdocument a provider, as the manual says. */
function providePages(client: GemlogClient, doc: Y.Doc): void {
  doc.on("subdocs", ({ loaded }) =>
    loaded.forEach((page) => {
      openEditor(client, page.guid, {}, page);
      providePages(client, page);
    }),
  );
}

async function loadPages(client: GemlogClient, log: string) {
  const doc = new Y.Doc();
  providePages(client, doc);
  return loadEditor(client, log, {}, doc);
}

test("an edit of a reopened subdocument is saved before its log has loaded", async () => {
  const { provider, doc } = await loadPages(openClient(url), "reopened");
  const first = addSubdocument(doc, "reopened/page");
  first.getText().insert(0, "first visit");
  await provider.flush();
  first.destroy();
  const [second] = doc.subdocs;

  second.load();
  second.getText().insert(0, "second");
  await provider.flush();

  const reader = await loadEditor(openClient(url), second.guid);
  expect(reader.getText()).toContain("first visit");
  expect(reader.getText()).toContain("second");
});

test("unsaved edits of a deleted subdocument are saved if it returns", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "moved");
  proxy.setOnline(false);
  addSubdocument(doc, "moved/page").getText().insert(0, "edit");

  doc.getMap("pages").clear();
  addSubdocument(doc, "moved/page");
  proxy.setOnline(true);
  await provider.flush();

  const reader = await loadEditor(openClient(url), "moved/page");
  expect(reader.getText()).toBe("edit");
});

test("a pending flush follows a subdocument to another parent", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "reparented");
  const parent = doc
    .getMap<Y.Doc>("parents")
    .set("parent", new Y.Doc({ guid: "reparented/parent" }));
  proxy.setOnline(false);
  addSubdocument(doc, "reparented/page").getText().insert(0, "edit");
  const flushed = provider.flush();

  addSubdocument(parent, "reparented/page");
  doc.getMap("pages").clear();
  proxy.setOnline(true);
  await flushed;

  const reader = await loadEditor(openClient(url), "reparented/page");
  expect(reader.getText()).toBe("edit");
});

test("the nested subdocuments of a moved one get providers", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadEditor(client, "nested-move");
  providePages(client, doc);
  proxy.setOnline(false);
  addSubdocument(addSubdocument(doc, "nested-move/outer"), "nested-move/inner")
    .getText()
    .insert(0, "edit");

  addSubdocument(doc, "nested-move/outer");
  proxy.setOnline(true);
  await provider.flush();

  const reader = await loadEditor(openClient(url), "nested-move/inner");
  expect(reader.getText()).toBe("edit");
});

test("the awareness of a subdocument has its clientID", () => {
  const page = addSubdocument(new Y.Doc(), "awareness/page");
  const { awareness } = openEditor(
    openClient(url),
    page.guid,
    {},
    page,
  ).provider;
  expect(awareness.clientID).toBe(page.clientID);
  expect([...awareness.getStates().keys()]).toEqual([page.clientID]);
});

test("the nested edits of a moved subdocument are saved although it is not loaded", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "lazy");
  proxy.setOnline(false);
  addSubdocument(addSubdocument(doc, "lazy/outer"), "lazy/inner")
    .getText()
    .insert(0, "edit");

  doc
    .getMap("pages")
    .set("page", new Y.Doc({ guid: "lazy/outer", shouldLoad: false }));
  proxy.setOnline(true);
  await provider.flush();

  const reader = await loadEditor(openClient(url), "lazy/inner");
  expect(reader.getText()).toBe("edit");
});

function forbidAppends(client: GemlogClient, forbiddenLog: string): void {
  const append = client.append.bind(client);
  vi.spyOn(client, "append").mockImplementation((log, ...rest) =>
    log === forbiddenLog
      ? Promise.reject(new RejectedError("forbidden", "the token is read-only"))
      : append(log, ...rest),
  );
}

test("a flush saves the edits of a subdocument that moved to an unloaded parent", async () => {
  const { provider, doc } = await loadPages(openClient(url), "unloaded");
  addSubdocument(doc, "unloaded/page").getText().insert(0, "edit");

  doc.getMap("pages").clear(); // This is all that the editor sees of such a move.
  await provider.flush();

  const reader = await loadEditor(openClient(url), "unloaded/page");
  expect(reader.getText()).toBe("edit");
});

/** Delays all later appends to `blockedLog` until `releaseAppends`. */
function blockAppends(client: GemlogClient, blockedLog: string) {
  const append = client.append.bind(client);
  let releaseAppends = () => {};
  const released = new Promise<void>((resolve) => (releaseAppends = resolve));
  const spy = vi
    .spyOn(client, "append")
    .mockImplementation((log, ...rest) =>
      log === blockedLog
        ? released.then(() => append(log, ...rest))
        : append(log, ...rest),
    );
  return {
    releaseAppends,
    waitUntilBlocked: () =>
      pollValue(() => spy.mock.calls.some(([log]) => log === blockedLog)).toBe(
        true,
      ),
  };
}

/** A client's appends to one log complete in order, so an empty update follows the append of `text`. */
async function waitUntilAcknowledged(
  { client, log }: GemlogProvider,
  text: string,
): Promise<void> {
  await pollValue(() => readStoredText(log)).toContain(text);
  await client.append(log, encodeEntry([Y.encodeStateAsUpdate(new Y.Doc())]));
}

async function readStoredText(log: string): Promise<string> {
  return (await loadEditor(openClient(url), log)).getText();
}

/** Removes all subdocuments of `doc` as a collaborator does who moves them elsewhere. */
function removePagesRemotely(doc: Y.Doc): void {
  const peer = new Y.Doc();
  Y.applyUpdate(peer, Y.encodeStateAsUpdate(doc));
  peer.getMap("pages").clear();
  Y.applyUpdate(doc, Y.encodeStateAsUpdate(peer));
}

test("a pending flush saves nested edits although an observer of the move destroys them", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "observed");
  const outer = addSubdocument(doc, "observed/outer");
  const inner = addSubdocument(outer, "observed/inner");
  await provider.flush();
  doc.getMap("pages").observe(() => outer.destroy());
  proxy.setOnline(false);
  inner.getText().insert(0, "edit");
  const flushed = provider.flush();

  removePagesRemotely(doc);
  proxy.setOnline(true);
  await flushed;
  client.close();

  expect(await readStoredText("observed/inner")).toBe("edit");
});

test("a new client saves the edits of a subdocument that moved", async () => {
  const { provider, doc } = await loadPages(openClient(url), "resumed");
  addSubdocument(doc, "resumed/page").getText().insert(0, "edit");
  removePagesRemotely(doc);
  provider.client.close();
  await pollValue(() => provider.error).toBeDefined();

  await openEditor(openClient(url), "resumed", {}, doc).provider.flush();

  expect(await readStoredText("resumed/page")).toBe("edit");
});

test("the edits of a moved subdocument without a provider stay unsaved", async () => {
  const { provider, doc, subdocument } = await loadParent("unprovided");
  subdocument.getText().insert(0, "edit");

  removePagesRemotely(doc);

  await expect(provider.flush()).rejects.toThrow("guid=unprovided/page");
  expect(provider.saveState).toBe("offline");
  const page = addSubdocument(doc, "unprovided/page");
  openEditor(provider.client, page.guid, {}, page);
  await provider.flush();
  expect(await readStoredText(page.guid)).toBe("edit");
});

test("refused edits stay unsaved after a collaborator's move", async () => {
  const { provider, doc } = await loadPages(openClient(url), "refused-move");
  forbidAppends(provider.client, "refused-move/page");
  addSubdocument(doc, "refused-move/page").getText().insert(0, "edit");

  removePagesRemotely(doc);

  await expect(provider.flush()).rejects.toMatchObject({ code: "forbidden" });
  expect(provider.saveState).toBe("offline");
});

test("the editor's own deletion discards refused edits", async () => {
  const { provider, doc } = await loadPages(openClient(url), "refused-own");
  forbidAppends(provider.client, "refused-own/page");
  addSubdocument(doc, "refused-own/page").getText().insert(0, "edit");

  doc.getMap("pages").clear();

  await provider.flush();
  expect(provider.saveState).toBe("saved");
});

test("the editor's own deletion discards the edits of a fenced log", async () => {
  const { provider, doc } = await loadPages(openClient(url), "fenced-own");
  await provider.client.fence("fenced-own/page");
  addSubdocument(doc, "fenced-own/page").getText().insert(0, "edit");

  doc.getMap("pages").clear();

  await provider.flush();
  expect(provider.saveState).toBe("saved");
});

test("the awareness follows the clientID of a subdocument that is inserted later", () => {
  const { provider, doc } = openEditor(openClient(url), "inserted-later");
  new Y.Doc().getMap("pages").set("page", doc);
  expect(provider.awareness.clientID).toBe(doc.clientID);
});

test("each move adds no waiters for other subdocuments to a pending flush", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "reordered");
  proxy.setOnline(false);
  const parents = ["a", "b", "c"].map((key) =>
    doc
      .getMap<Y.Doc>("parents")
      .set(key, new Y.Doc({ guid: `reordered/${key}` })),
  );
  for (const parent of parents) {
    addSubdocument(parent, `${parent.guid}/page`).getText().insert(0, "edit");
  }
  const waitUntilSaved = vi.spyOn(SaveProgress.prototype, "waitUntilSaved");
  onTestFinished(() => waitUntilSaved.mockRestore());
  const flushed = provider.flush();

  const waiterCounts: number[] = [];
  for (const parent of [...parents, ...parents, ...parents]) {
    waitUntilSaved.mockClear();
    addSubdocument(parent, `${parent.guid}/page`);
    await setImmediate();
    waiterCounts.push(waitUntilSaved.mock.calls.length);
  }
  proxy.setOnline(true);
  await flushed;
  client.close();

  expect(Math.max(...waiterCounts)).toBeLessThanOrEqual(2 * waiterCounts[0]);
  for (const parent of parents) {
    expect(await readStoredText(`${parent.guid}/page`)).toBe("edit");
  }
});

test("a flush fails at the client's end although a destroyed instance was inserted again", async () => {
  const { provider, doc } = await loadPages(openClient(url), "reinserted");
  const page = addSubdocument(doc, "reinserted/page");
  page.getText().insert(0, "first");
  doc.getMap("pages").clear();
  doc.getMap("pages").set("other", page);
  await provider.flush();
  // Ends an endless loop of microtasks, which no timeout could interrupt.
  const hasSubdocument = doc.subdocs.has.bind(doc.subdocs);
  let callCount = 0;
  vi.spyOn(doc.subdocs, "has").mockImplementation(
    (child) => ++callCount < 10_000 && hasSubdocument(child),
  );

  page.getText().insert(0, "second");
  const flushed = provider.flush();
  provider.client.close();

  await expect(flushed).rejects.toThrow();
});

test.each(["loaded", "unloaded"])(
  "over 10 MiB of unsaved transactions survive a move to a parent that is %s",
  async (parent) => {
    const log = `backlog-${parent}`;
    const { client, proxy } = await openProxiedClient(url);
    const { provider, doc } = await loadPages(client, log);
    const page = addSubdocument(doc, `${log}/page`);
    page.getText().insert(0, "saved");
    await provider.flush();
    proxy.setOnline(false);
    for (let index = 0; index < 11; index++) {
      page.getArray("images").push([new Uint8Array(1 << 20)]);
    }
    page.getText().insert(5, " caption");

    if (parent === "loaded") {
      addSubdocument(doc, page.guid);
      addSubdocument(doc, page.guid);
    } else {
      removePagesRemotely(doc);
    }
    proxy.setOnline(true);
    await provider.flush();

    expect(await readStoredText(page.guid)).toBe("saved caption");
  },
  120_000,
);

test.each([
  { removal: "move", destroyed: "root" },
  { removal: "move", destroyed: "page" },
  { removal: "deletion", destroyed: "root" },
])(
  "a pending flush fails if the $destroyed is destroyed directly after a $removal",
  async ({ removal, destroyed }) => {
    const log = `discarded-${removal}-${destroyed}`;
    const { client, proxy } = await openProxiedClient(url);
    const { provider, doc } = await loadPages(client, log);
    const page = addSubdocument(doc, `${log}/page`);
    await provider.flush();
    proxy.setOnline(false);
    page.getText().insert(0, "edit");
    const flushed = provider.flush();

    doc.getMap("pages").clear();
    const moved = removal === "move" ? addSubdocument(doc, page.guid) : page;
    (destroyed === "root" ? doc : moved).destroy();
    proxy.setOnline(true);

    await expect(flushed).rejects.toThrow("destroyed");
  },
);

test("destroy fails a flush that waits only for a subdocument", async () => {
  const { provider, subdocument } = await loadParent("abandoned");
  const page = await loadEditor(
    provider.client,
    subdocument.guid,
    {},
    subdocument,
  );
  const blocker = blockAppends(provider.client, subdocument.guid);
  page.text.insert(0, "edit");
  const flushed = provider.flush();
  await blocker.waitUntilBlocked();

  provider.destroy();
  blocker.releaseAppends();

  await expect(flushed).rejects.toThrow("destroyed");
});

test("an observer's edit of a moving subdocument does not repeat its queued updates", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc } = await loadPages(client, "stamped");
  proxy.setOnline(false);
  let page = addSubdocument(doc, "stamped/page");
  page.getArray("images").push([new Uint8Array(300 << 10)]);
  doc.getMap("pages").observe(() => page.getText().insert(0, "x"));

  for (let index = 0; index < 4; index++) {
    page = addSubdocument(doc, page.guid);
  }
  proxy.setOnline(true);
  await provider.flush();

  // The image exceeds a batch, so it has an entry of its own.
  expect(await client.getLastEntryNumber(page.guid)).toBeLessThanOrEqual(3);
  expect(await readStoredText(page.guid)).toBe("xxxx");
});
