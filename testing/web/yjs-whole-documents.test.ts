/** A provider shows the whole document, or says that it cannot, and confirms no partial state. */

import type { GemlogClient } from "@gemlog/client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import * as Y from "yjs";
import type { GemlogClient as InternalClient } from "../../client/browser/src/client.js";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { encodeState } from "../../client/browser/src/yjs/snapshot-format.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { compactAndTrim, loadEditor, openEditor } from "./yjs-fixtures.js";

vi.setConfig({ testTimeout: 120_000 });

const INCOMPLETE = { code: "incomplete" };

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

const loadDocument = (log: string, doc?: Y.Doc) =>
  loadEditor(openClient(url), log, { snapshotThresholdBytes: Infinity }, doc);

/** Saves each text as one entry. */
async function saveTexts(log: string, ...texts: string[]) {
  const editor = await loadDocument(log);
  for (const text of texts) {
    await editor.saveText(text);
  }
  return { ...editor, client: editor.provider.client };
}

const encodeSnapshot = (doc: Y.Doc) =>
  encodeState({
    update: Y.encodeStateAsUpdateV2(doc),
    hasDeletedContent: false,
  });

/** Unlike the command's, a delete over HTTP reserves the name of a log that has forks. */
async function releaseName(log: string): Promise<void> {
  const [{ address }] = await cluster.getServers();
  await cluster.startCommand(["delete", log, "--bootstrap", address]);
}

/** Makes the listing answer as it does for a log that release 0.3.0 has stored. */
function openLegacyClient() {
  const client = openClient(url) as GemlogClient &
    Pick<InternalClient, "getSnapshotCatalog">;
  const getCatalog = client.getSnapshotCatalog.bind(client);
  client.getSnapshotCatalog = async (...parameters) => {
    const catalog = await getCatalog(...parameters);
    return catalog && { ...catalog, logStart: "unknown" };
  };
  return client;
}

test.each([{ compacted: true }, { compacted: false }])(
  "a document that is trimmed past its snapshots stays offline, with compacted=$compacted",
  async ({ compacted }) => {
    const log = `overtrimmed-${compacted}`;
    const { provider, client, saveText } = await saveTexts(log, "one ");
    if (compacted) {
      await provider.compact();
    }
    await saveText("two ");
    provider.destroy();
    // This entry depends on no other, so nothing in it reveals the loss.
    const other = await loadDocument(log);
    other.doc.getMap("properties").set("title", "Plan");
    await other.provider.flush();
    other.provider.destroy();
    await client.trim(log, 3);
    const snapshots = await client.listSnapshots(log);

    const reader = openEditor(client, log).provider;

    await pollValue(() => reader.error ?? reader.synced).toBeTruthy();
    expect(reader).toMatchObject({
      saveState: "offline",
      synced: false,
      error: INCOMPLETE,
    });
    await expect(reader.compact()).rejects.toThrow();
    expect(await client.listSnapshots(log)).toEqual(snapshots);
  },
);

test("compact refuses a log that was trimmed too far after the load", async () => {
  const { provider, client, saveText } = await saveTexts("late-trim", "one ");
  await provider.compact();
  await saveText("two ");
  await saveText("three");
  const backend = await loadDocument("late-trim");
  await client.trim("late-trim", 3);

  await expect(backend.provider.compact()).rejects.toMatchObject(INCOMPLETE);
  expect(await client.listSnapshots("late-trim")).toMatchObject([
    { entryNumber: 1 },
  ]);
});

test("a compacted document survives a fork back to its name and a compaction", async () => {
  const { provider, client } = await saveTexts("renamed", "one ");
  await compactAndTrim(provider);
  provider.destroy();
  for (const [source, target] of [
    ["renamed", "trash"],
    ["trash", "renamed"],
  ]) {
    await client.fork(source, target);
    await releaseName(source);
  }

  await compactAndTrim((await saveTexts("renamed", "two")).provider);

  expect((await loadDocument("renamed")).getText()).toBe("one two");
});

test("a page that waits on a deleted name shows the compacted fork that appears there", async () => {
  const { provider, client } = await saveTexts("awaited", "one ");
  await compactAndTrim(provider);
  provider.destroy();
  await client.fork("awaited", "archive");
  await releaseName("awaited");
  await saveTexts("archive", "two");
  const reader = await loadDocument("awaited");

  await client.fork("archive", "awaited");

  await pollValue(reader.getText).toBe("one two");
});

test("the fork of a recreated document is compacted from its entries", async () => {
  const { client } = await saveTexts("recreated", "discarded");
  await client.delete("recreated");
  await saveTexts("recreated", "one ", "two");
  const lastEntryNumber = await client.fork("recreated", "copy");
  await client.putSnapshot(
    "copy",
    lastEntryNumber,
    await encodeSnapshot(new Y.Doc()),
  );

  await compactAndTrim((await loadDocument("copy")).provider);

  expect((await loadDocument("copy")).getText()).toBe("one two");
});

test("a log of unknown start opens, and only a confirmed snapshot lets it be compacted", async () => {
  const { provider, client, saveText } = await saveTexts("confirmed", "one ");
  await compactAndTrim(provider);
  await saveText("two");
  await client.append("unknown", "discarded");
  await client.delete("unknown");
  await saveTexts("unknown", "one ", "two");
  await client.putSnapshot("unknown", 3, await encodeSnapshot(new Y.Doc()));

  const confirmed = await loadEditor(openLegacyClient(), "confirmed");
  const unknown = await loadEditor(openLegacyClient(), "unknown");

  expect(await confirmed.provider.compact()).toBe(2);
  await pollValue(() => [
    unknown.getText(),
    unknown.provider.saveState,
  ]).toEqual(["one two", "saved"]);
  await expect(unknown.provider.compact()).rejects.toMatchObject(INCOMPLETE);
});

test("a fork of unknown start whose inherited snapshot overlaps its entries is compacted", async () => {
  const { provider, client } = await saveTexts("overlap", "one ", "two");
  await provider.compact();
  await client.trim("overlap", 2);
  await client.fork("overlap", "overlap-fork");
  const fork = await loadEditor(openLegacyClient(), "overlap-fork");

  await expect(fork.provider.compact()).resolves.toBe(2);
  await client.trim("overlap-fork", 3);
  expect((await loadEditor(openLegacyClient(), "overlap-fork")).getText()).toBe(
    "one two",
  );
});

test.each([
  { trimmed: false, continued: false },
  { trimmed: true, continued: false },
  { trimmed: true, continued: true },
])(
  "an outdated snapshot hides no edit, with trimmed=$trimmed continued=$continued",
  async ({ trimmed, continued }) => {
    const log = `outdated-${trimmed}-${continued}`;
    const { provider, client, doc, text, saveText, getText } = await saveTexts(
      log,
      "one two ",
    );
    if (trimmed) {
      await compactAndTrim(provider);
    }
    const outdated = await encodeSnapshot(doc);
    text.delete(0, 4);
    await provider.flush();
    await saveText("three ");
    await client.putSnapshot(log, 3, outdated);
    if (continued) {
      await saveText("four");
    }

    const reader = await loadDocument(log);

    await pollValue(() => [
      reader.getText(),
      reader.provider.saveState,
    ]).toEqual([getText(), "saved"]);
  },
);

test("a snapshot with a deletion that no entry has is replaced, and reaches no entry", async () => {
  const { client, doc } = await saveTexts("surplus", "one ", "two");
  const wrong = new Y.Doc();
  Y.applyUpdate(wrong, Y.encodeStateAsUpdate(doc));
  wrong.getText().delete(0, 4);
  await client.putSnapshot("surplus", 2, await encodeSnapshot(wrong));

  const { provider } = await loadDocument("surplus");

  await pollValue(() => provider.error).toMatchObject({
    code: "wrong-snapshot",
  });
  expect((await loadDocument("surplus")).getText()).toBe("one two");
});

test("a wrong snapshot that is the only base is reported, and not confirmed", async () => {
  const { provider, client } = await saveTexts("wrong-base", "one ", "two");
  provider.destroy();
  await client.putSnapshot("wrong-base", 1, await encodeSnapshot(new Y.Doc()));
  await client.trim("wrong-base", 2);

  const reader = await loadDocument("wrong-base");

  expect(reader.provider).toMatchObject({
    saveState: "offline",
    error: INCOMPLETE,
  });
  await expect(reader.provider.compact()).rejects.toMatchObject(INCOMPLETE);
});

test("a partial document that release 0.3.0 has confirmed stays offline", async () => {
  const { provider, client, doc } = await saveTexts("partial", "one ");
  const stateVector = Y.encodeStateVector(doc);
  doc.getText().insert(4, "two");
  await provider.flush();
  const partial = new Y.Doc();
  Y.applyUpdate(partial, Y.encodeStateAsUpdate(doc, stateVector));
  await client.putSnapshot("partial", 2, await encodeSnapshot(partial), {
    confirm: true,
  });
  await client.trim("partial", 3);

  const reader = await loadEditor(openLegacyClient(), "partial");

  expect(reader.provider).toMatchObject({
    saveState: "offline",
    error: INCOMPLETE,
  });
  await expect(reader.provider.compact()).rejects.toMatchObject(INCOMPLETE);
});

test("updates without their predecessor are reported", async () => {
  const author = new Y.Doc();
  author.getText().insert(0, "lost ");
  const stateVector = Y.encodeStateVector(author);
  author.getText().insert(5, "hidden");
  await openClient(url).append(
    "gap",
    encodeEntry([Y.encodeStateAsUpdate(author, stateVector)]),
  );

  const { errors } = await loadDocument("gap");

  await pollValue(() => errors).toMatchObject([INCOMPLETE]);
});

test.each([{ gc: false }, { gc: true }])(
  "a viewer without gc gets a trimmed log's deleted content or an error, after a compaction with gc=$gc",
  async ({ gc }) => {
    const log = `history-${gc}`;
    const { provider, client, doc, text, saveText } = await saveTexts(
      log,
      "deleted",
    );
    const version = Y.snapshot(doc);
    text.delete(0, text.length);
    await provider.flush();
    await compactAndTrim((await loadDocument(log, new Y.Doc({ gc }))).provider);
    await saveText("later");
    await client.putSnapshot(log, 3, await encodeSnapshot(doc));

    const viewer = await loadDocument(log, new Y.Doc({ gc: false }));

    expect(
      Y.createDocFromSnapshot(viewer.doc, version).getText().toJSON(),
    ).toBe(gc ? "" : "deleted");
    expect(viewer.errors).toMatchObject(gc ? [INCOMPLETE] : []);
  },
);

test("a compaction without gc replaces one with gc at the same position", async () => {
  const { provider, doc, text } = await saveTexts("switched", "deleted");
  const version = Y.snapshot(doc);
  text.delete(0, text.length);
  await provider.flush();
  await provider.compact();
  const loadHistory = () => loadDocument("switched", new Y.Doc({ gc: false }));

  await compactAndTrim((await loadHistory()).provider);

  const viewer = await loadHistory();
  expect(Y.createDocFromSnapshot(viewer.doc, version).getText().toJSON()).toBe(
    "deleted",
  );
  expect(await viewer.provider.compact()).toBe(3);
});

test("a viewer of a deleted name gets the snapshot of a fork without entries", async () => {
  const { provider, client } = await saveTexts("entryless", "content");
  await compactAndTrim(provider);
  provider.destroy();
  await client.fork("entryless", "entryless-archive");
  await releaseName("entryless");
  const viewer = await loadDocument("entryless");

  await client.fork("entryless-archive", "entryless");

  await pollValue(viewer.getText).toBe("content");
});

test.each([
  { log: "surrogate", json: '{"alt":"ab\\ud83d"}' },
  { log: "prototype", json: '{"data":{"__proto__":{"x":1}}}' },
])("a snapshot keeps the embed and format $json", async ({ log, json }) => {
  const { provider, text } = await saveTexts(log, "text");
  text.insertEmbed(0, JSON.parse(json) as object);
  text.format(1, 2, { title: JSON.parse(json) as object });
  await provider.flush();

  await compactAndTrim(provider);

  expect(JSON.stringify((await loadDocument(log)).text.toDelta())).toBe(
    JSON.stringify(text.toDelta()),
  );
});

test("an imported document of over 10 MiB is saved in parts", async () => {
  const doc = new Y.Doc();
  // Its middle is within a surrogate pair.
  doc.getText().insert(0, "😀".repeat((3 << 20) + 1));
  doc.getMap("parts").set("nested", new Y.Text("deleted kept")).delete(0, 8);
  const { provider, getText } = openEditor(
    openClient(url),
    "import",
    { snapshotThresholdBytes: Infinity },
    doc,
  );

  await pollValue(() => provider.error ?? provider.saveState).toBe("saved");

  const reader = await loadDocument("import");
  expect(reader.getText() === getText()).toBe(true);
  expect(reader.doc.getMap("parts").toJSON()).toEqual({ nested: "kept" });
});

/** Moves the subdocument `guid`, of which Yjs then has a new instance. */
function moveSubdocument(root: Y.Doc, guid: string): void {
  root.transact(() => {
    root.getMap("drafts").delete(guid);
    root.getMap("published").set(guid, new Y.Doc({ guid }));
  });
}

test.each([{ hasRootProvider: true }, { hasRootProvider: false }])(
  "edits by the first listener of subdocs are saved, with hasRootProvider=$hasRootProvider",
  async ({ hasRootProvider }) => {
    const [client, root, guid] = [
      openClient(url),
      new Y.Doc(),
      `early-${hasRootProvider}`,
    ];
    const pages: ReturnType<typeof openEditor>[] = [];
    root.on("subdocs", ({ added }) =>
      added.forEach((page) => {
        page.getMap("events").set(`opened-${pages.length}`, true);
        pages.push(openEditor(client, guid, {}, page));
      }),
    );
    if (hasRootProvider) {
      openEditor(client, "early-root", {}, root);
    }
    root.getMap("drafts").set(guid, new Y.Doc({ guid }));
    await pages[0].provider.flush();

    moveSubdocument(root, guid);
    await pages[1].provider.flush();

    expect((await loadDocument(guid)).doc.getMap("events").toJSON()).toEqual({
      "opened-0": true,
      "opened-1": true,
    });
  },
);

test("an undo after a move with unsaved changes keeps the others' text", async () => {
  await saveTexts("undone", "saved by another");
  const { provider, doc: root } = await loadDocument("undone-root");
  let page!: ReturnType<typeof openEditor>;
  let undoManager!: Y.UndoManager;
  root.on("subdocs", ({ added }) =>
    added.forEach((doc) => {
      page = openEditor(provider.client, "undone", {}, doc);
      undoManager = new Y.UndoManager(page.text);
    }),
  );
  root.getMap("drafts").set("undone", new Y.Doc({ guid: "undone" }));
  await pollValue(() => page.provider.synced).toBe(true);
  page.text.insert(0, "!");
  moveSubdocument(root, "undone");

  undoManager.undo();
  await provider.flush();

  expect((await loadDocument("undone")).getText()).toBe("!saved by another");
});
