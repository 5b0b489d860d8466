import type { GemlogClient } from "@gemlog/client";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import * as Y from "yjs";
import { encodeState } from "../../client/browser/src/yjs/snapshot-format.js";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { encodeSnapshotEntry, loadEditor, openEditor } from "./yjs-fixtures.js";

const NO_SNAPSHOTS = { snapshotThresholdBytes: Infinity };
const LONG_TEXT = "x".repeat(400_000);

let cluster: Cluster;
let url: string;
let openOwner: () => GemlogClient;
let openWithoutManage: () => GemlogClient;
let openViewer: () => GemlogClient;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start(
    {},
    "--secure",
    "--servers=1",
    "--controllers=1",
  );
  [{ httpUrl: url }] = await cluster.getServers();
  [openOwner, openWithoutManage, openViewer] = await Promise.all(
    ["read,append,manage", "read,append", "read"].map(async (operations) => {
      const token = await cluster.createToken("ada", operations, "--prefix=");
      return () => openClient(url, { getToken: () => token });
    }),
  );
});

afterAll(() => cluster?.remove());

/** Saves each text as one entry, and stores no snapshot. */
async function saveTexts(log: string, ...texts: string[]) {
  const editor = await loadEditor(openOwner(), log, NO_SNAPSHOTS);
  for (const text of texts) {
    await editor.saveText(text);
  }
  return editor;
}

/** Opens `log` as a viewer, and also returns the numbers of the entries that it has read. */
async function loadViewer(log: string, doc?: Y.Doc) {
  const client = openViewer();
  const subscribe = client.subscribe.bind(client);
  const entryNumbers: number[] = [];
  client.subscribe = (address, options) =>
    subscribe(address, {
      ...options,
      onPage(page) {
        if (address === log) {
          entryNumbers.push(...page.entries.map(({ number }) => number));
        }
        options.onPage(page);
      },
    });
  return { ...(await loadEditor(client, log, {}, doc)), entryNumbers };
}

const listEntryNumbers = async (log: string) =>
  (await openOwner().listSnapshots(log)).map(({ entryNumber }) => entryNumber);

const encodeEmptyState = () =>
  encodeState({
    update: Y.encodeStateAsUpdateV2(new Y.Doc()),
    hasDeletedContent: true,
  });

test("an editor without manage stores a snapshot, and the history stays", async () => {
  const { saveText, errors } = await loadEditor(openWithoutManage(), "long");
  await saveText("start");
  await saveText(LONG_TEXT);
  await pollValue(() => listEntryNumbers("long")).toEqual([2]);
  await saveText("end");

  const viewer = await loadViewer("long");

  expect(viewer.getText()).toBe(`start${LONG_TEXT}end`);
  expect(viewer.entryNumbers).toEqual([3]);
  expect((await openViewer().read("long")).entries).toHaveLength(3);
  expect([...errors, ...viewer.errors]).toEqual([]);
});

test("an editor that leaves after one edit stores the snapshot that is due", async () => {
  await saveTexts("brief", LONG_TEXT);
  const viewer = await loadViewer("brief");
  const client = openWithoutManage();

  await openEditor(client, "brief").saveText("!");
  client.close();

  await pollValue(() => listEntryNumbers("brief")).toEqual([1]);
  expect(viewer.errors).toEqual([]);
});

test("an upload that never ends does not block the edits behind it", async () => {
  await saveTexts("blocked", LONG_TEXT);
  const token = await cluster.createToken("ada", "read,append", "--prefix=");
  const { client, proxy } = await openProxiedClient(url, {
    getToken: () => token,
  });
  for (let count = 0; count < 100; count++) {
    proxy.injectFault("drop-request", (head) =>
      /^PUT .v1.snapshot/.test(`${head[":method"]} ${head[":path"]}`),
    );
  }
  const { saveText, errors } = await loadEditor(client, "blocked");
  await pollValue(() => proxy.injectedCount).toBeGreaterThan(0);

  await saveText("!");

  expect((await loadViewer("blocked")).getText()).toBe(`${LONG_TEXT}!`);
  expect(errors).toEqual([]);
});

test("an editor does not repeat the snapshot of another", async () => {
  const client = openWithoutManage();
  const putSnapshot = vi.spyOn(client, "putSnapshot");
  const listSnapshots = vi.spyOn(client, "listSnapshots");
  const second = await loadEditor(client, "shared");
  await (await loadEditor(openWithoutManage(), "shared")).saveText(LONG_TEXT);
  await pollValue(() => listEntryNumbers("shared")).toEqual([1]);
  await pollValue(second.getText).toBe(LONG_TEXT);
  await saveTexts("shared", ..."abcdefghij");
  await (
    await loadEditor(openOwner(), "shared", { snapshotThresholdBytes: 1 })
  ).provider.compact();

  await second.saveText("!");

  await pollValue(() => listSnapshots).toHaveResolved();
  await second.saveText("!");
  expect(putSnapshot).not.toHaveBeenCalled();
});

test("a document of over 10 MiB has a snapshot if it compresses", async () => {
  const texts = [..."abc"].map((letter) => letter.repeat(4 << 20));
  const { provider } = await saveTexts("large", ...texts);

  await provider.compact();

  const viewer = await loadViewer("large");
  expect(viewer.getText() === texts.join("")).toBe(true);
  expect(viewer.entryNumbers).toEqual([]);
});

test.each([
  { log: "foreign", createData: () => "{}", errorCount: 1 },
  {
    log: "truncated",
    createData: async () => (await encodeEmptyState()).slice(0, -3),
    errorCount: 1,
  },
  { log: "incomplete", createData: encodeEmptyState, errorCount: 0 },
])(
  "the log replaces a snapshot that is $log",
  async ({ log, createData, errorCount }) => {
    await saveTexts(log, "one ", "two");
    await openWithoutManage().putSnapshot(log, 1, await createData());

    const { getText, errors, provider } = await loadViewer(log);

    expect(getText()).toBe("one two");
    expect(errors).toHaveLength(errorCount);
    expect(provider.saveState).toBe("saved");
  },
);

test("retention trims only what a compaction has read from the entries", async () => {
  const owner = openOwner();
  const editor = await saveTexts("retained", "one ", "two ", "three ");
  await openWithoutManage().putSnapshot(
    "retained",
    3,
    await encodeEmptyState(),
  );
  const backend = await loadEditor(owner, "retained");

  expect(await backend.provider.compact()).toBe(3);
  expect(await owner.findFirstEntryNumber("retained")).toBe(1);
  await owner.setRetention("retained", { entries: 1 });
  await editor.saveText("four");
  await pollValue(() => owner.findFirstEntryNumber("retained")).toBe(4);
  await openWithoutManage().putSnapshot("retained", 4, "garbage");

  expect((await loadViewer("retained")).getText()).toBe("one two three four");
  expect(await backend.provider.compact()).toBe(4);
  expect((await loadViewer("retained")).getText()).toBe("one two three four");
});

test("retention does not trim a document without a snapshot", async () => {
  const owner = openOwner();
  await saveTexts("young", "one ", "two");
  await owner.append("plain", ["one", "two"]);

  for (const log of ["young", "plain"]) {
    await owner.setRetention(log, { entries: 1 });
  }

  await pollValue(() => owner.findFirstEntryNumber("plain")).toBe(2);
  expect((await loadViewer("young")).getText()).toBe("one two");
});

test("a trimmed document whose only snapshot is unusable does not open in part", async () => {
  const owner = openOwner();
  await saveTexts("unusable", "one ", "two");
  await owner.putSnapshot("unusable", 1, "garbage");
  await owner.trim("unusable", 2);

  const { provider } = openEditor(owner, "unusable");

  await pollValue(() => provider.error?.message).toContain("cannot be applied");
  expect(provider.synced).toBe(false);
});

test("a document opens after release 0.2.0 has compacted it past its snapshot", async () => {
  const owner = openOwner();
  const { doc, provider, saveText } = await saveTexts("legacy", "one ");
  await provider.compact();
  await saveText("two ");
  await owner.append(
    "legacy",
    encodeSnapshotEntry(Y.encodeStateAsUpdate(doc), {
      firstEntryNumber: 1,
      nextEntryNumber: 3,
    }),
  );
  await owner.trim("legacy", 3);

  const editor = await loadEditor(openWithoutManage(), "legacy", {
    snapshotThresholdBytes: 1,
  });

  expect(editor.getText()).toBe("one two ");
  await pollValue(() => listEntryNumbers("legacy")).toEqual([3]);
  expect(await loadViewer("legacy")).toMatchObject({
    entryNumbers: [],
    errors: [],
  });
});

test("a document without gc gets deleted content from the log", async () => {
  const { doc, text, provider } = await saveTexts("collected", "deleted");
  const version = Y.snapshot(doc);
  text.delete(0, text.length);
  await provider.flush();
  await provider.compact();

  const viewer = await loadViewer("collected", new Y.Doc({ gc: false }));

  expect(Y.createDocFromSnapshot(viewer.doc, version).getText().toJSON()).toBe(
    "deleted",
  );
});

test("a binary value from a snapshot has a buffer of its own", async () => {
  const { doc, provider } = await saveTexts("binary", "text");
  doc.getMap("files").set("a", new Uint8Array(Float32Array.of(1, 2).buffer));
  await provider.flush();
  await provider.compact();

  const viewer = await loadViewer("binary");

  const { buffer } = viewer.doc.getMap<Uint8Array>("files").get("a")!;
  expect(viewer.entryNumbers).toEqual([]);
  expect(buffer.byteLength).toBe(8);
  expect([...new Float32Array(buffer)]).toEqual([1, 2]);
});

test.each([
  { source: "snapshot", nested: false },
  { source: "snapshot", nested: true },
  { source: "entry", nested: true },
])(
  "a write into a binary value reaches no snapshot: source=$source nested=$nested",
  async ({ source, nested }) => {
    const log = `overwritten/${source}/${nested}`;
    const getBytes = (doc: Y.Doc) => {
      const value = doc.getMap("files").get("a");
      return (nested ? (value as unknown[])[0] : value) as Uint8Array;
    };
    const { doc, provider } = await saveTexts(log);
    const bytes = Uint8Array.of(1, 2, 3);
    doc.getMap("files").set("a", nested ? [bytes] : bytes);
    await provider.flush();
    if (source === "snapshot") {
      await provider.compact();
    }
    const editor = await loadEditor(openOwner(), log);

    getBytes(editor.doc).fill(9);
    await editor.saveText(LONG_TEXT);

    await pollValue(() => listEntryNumbers(log)).toContain(2);
    const viewer = await loadViewer(log);
    expect(viewer.entryNumbers).toEqual([]);
    expect([...getBytes(viewer.doc)]).toEqual([1, 2, 3]);
  },
);
