import { RejectedError } from "@gemlog/client";
import type { GemlogProvider } from "@gemlog/client/yjs";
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
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import {
  compactAndTrim,
  encodeSnapshotEntry,
  isDocumentAppend,
  loadEditor,
  openEditor,
} from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

/** Resolves with the error if an append is too large. */
function flushUntilRefused(provider: GemlogProvider): Promise<unknown> {
  const refusal = new Promise((resolve) =>
    provider.on("connection-error", (error) => {
      if ("code" in error && error.code === "too-large") {
        resolve(error);
      }
    }),
  );
  return Promise.race([provider.flush(), refusal]);
}

test.each([
  { cause: "compaction", imageCount: 12 },
  { cause: "trim", imageCount: 2 },
])(
  "$imageCount MB of queued edits are saved after a $cause",
  async ({ cause, imageCount }) => {
    const { client, proxy } = await openProxiedClient(url);
    const { provider, doc, saveText } = await loadEditor(client, cause);
    await saveText("first");
    proxy.setOnline(false);
    for (let index = 0; index < imageCount; index++) {
      doc.getArray("images").push([new Uint8Array(1_000_000)]);
    }
    if (cause === "trim") {
      await openClient(url).trim(cause, 2);
    } else {
      const other = await loadEditor(openClient(url), cause);
      await other.saveText("second");
      await compactAndTrim((await loadEditor(openClient(url), cause)).provider);
    }

    proxy.setOnline(true);

    expect(await flushUntilRefused(provider)).toBeUndefined();
    const reader = await loadEditor(openClient(url), cause);
    expect(reader.doc.getArray("images").length).toBe(imageCount);
    expect(reader.getText()).toContain("first");
  },
);

test("101,000 small edits at once are saved", async () => {
  const { provider, doc } = await loadEditor(openClient(url), "rows", {
    snapshotThresholdBytes: Infinity,
  });
  for (let index = 0; index < 101_000; index++) {
    doc.getMap("rows").set(`row-${index}`, "x".repeat(100));
  }

  expect(await flushUntilRefused(provider)).toBeUndefined();
  const reader = await loadEditor(openClient(url), "rows");
  expect(reader.doc.getMap("rows").size).toBe(101_000);
}, 120_000);

test.each([{ undoable: false }, { undoable: true }])(
  "12 MB of edits behind a deleted oversized edit are saved, with undoable=$undoable",
  async ({ undoable }) => {
    const log = `oversized-${undoable}`;
    const { provider, doc } = await loadEditor(openClient(url), log);
    const images = doc.getArray("images");
    if (undoable) {
      new Y.UndoManager(images);
    }
    images.push([new Uint8Array(11 << 20)]);
    for (let index = 0; index < 12; index++) {
      images.push([new Uint8Array(1_000_000)]);
    }
    await flushUntilRefused(provider);
    images.delete(0);

    expect(await flushUntilRefused(provider)).toBeUndefined();
    const reader = await loadEditor(openClient(url), log);
    expect(reader.doc.getArray("images").length).toBe(12);
  },
);

test("the rest of a partly deleted oversized transaction is saved", async () => {
  const { provider, doc, text, saveText, getText } = await loadEditor(
    openClient(url),
    "partial",
  );
  await saveText("old kept ");
  doc.transact(() => {
    text.delete(0, 4);
    doc.getMap("parts").set("nested", new Y.Text("deleted"));
    text.insert(text.length, `first ${"x".repeat(11 << 20)}last `);
  });
  for (let index = 0; index < 12; index++) {
    text.insert(text.length, index.toString(16).repeat(1_000_000));
  }
  await flushUntilRefused(provider);
  doc.getMap("parts").delete("nested");
  text.delete("kept first ".length, 11 << 20);

  expect(await flushUntilRefused(provider)).toBeUndefined();
  const reader = await loadEditor(openClient(url), "partial");
  expect(reader.getText().slice(0, 17)).toBe("kept first last 0");
  expect(reader.getText() === getText()).toBe(true);
  expect(reader.doc.getMap("parts").size).toBe(0);
});

/** Returns the updates of `count` transactions that each push one element. */
function pushElements(doc: Y.Doc, count: number, element: string) {
  const updates: Uint8Array[] = [];
  const listener = doc.on("update", (update) => updates.push(update));
  for (let index = 0; index < count; index++) {
    doc.getArray("elements").push([element]);
  }
  doc.off("update", listener);
  return updates;
}

test("a reader applies at most 1,000 updates in one transaction", async () => {
  const client = openClient(url);
  await client.append(
    "pushes",
    encodeEntry(pushElements(new Y.Doc(), 2500, "x")),
  );
  const doc = new Y.Doc();
  const lengths: number[] = [];
  doc
    .getArray("elements")
    .observe(() => lengths.push(doc.getArray("elements").length));

  await loadEditor(client, "pushes", {}, doc);

  expect(lengths).toEqual([1000, 2000, 2500]);
});

test("a reader applies a snapshot before the earlier entries that depend on it", async () => {
  const client = openClient(url);
  const author = new Y.Doc();
  await client.append("overtaken", encodeEntry(pushElements(author, 1, "x")));
  const snapshot = encodeSnapshotEntry(Y.encodeStateAsUpdate(author), {
    firstEntryNumber: 1,
    nextEntryNumber: 2,
  });
  // These entries fill several pages.
  for (let index = 0; index < 30; index++) {
    await client.append(
      "overtaken",
      encodeEntry(pushElements(author, 2, "x".repeat(50_000))),
    );
  }
  await client.append("overtaken", snapshot);
  await client.trim("overtaken", 2);
  const doc = new Y.Doc();
  let hadPendingUpdates = false;
  doc.on("afterTransaction", () => {
    hadPendingUpdates ||= doc.store.pendingStructs !== null;
  });

  await loadEditor(client, "overtaken", {}, doc);

  expect(doc.getArray("elements").length).toBe(61);
  expect(hadPendingUpdates).toBe(false);
});

test("the echo of its own updates splits no item of a document", async () => {
  const client = openClient(url);
  const { provider, doc, getText } = await loadEditor(client, "echoed");
  const splice = vi.spyOn(Y.ContentAny.prototype, "splice");
  onTestFinished(() => splice.mockRestore());

  pushElements(doc, 100, "x");
  await provider.flush();
  await (await loadEditor(client, "echoed")).saveText("later");

  await pollValue(getText).toBe("later");
  expect(splice).not.toHaveBeenCalled();
});

test("updates without their predecessor are merged once per transaction", async () => {
  const client = openClient(url);
  const [predecessor, ...updates] = pushElements(new Y.Doc(), 500, "x");
  await client.append("orphaned", encodeEntry(updates));
  const write = vi.spyOn(Y.ContentAny.prototype, "write");
  onTestFinished(() => write.mockRestore());

  const { doc } = await loadEditor(client, "orphaned");

  const contents = write.mock.contexts as Y.ContentAny[];
  const elementCount = contents.reduce(
    (sum, content) => sum + content.getLength(),
    0,
  );
  expect(elementCount).toBeLessThan(50 * updates.length);
  await client.append("orphaned", encodeEntry([predecessor]));
  await pollValue(() => doc.getArray("elements").length).toBe(500);
});

test("over 10 MiB of transactions are saved after a small edit from before connect", async () => {
  const doc = new Y.Doc();
  doc.getText().insert(0, "Title");
  const { provider } = openEditor(openClient(url), "early-title", {}, doc);

  for (let index = 0; index < 11; index++) {
    doc.getArray("images").push([new Uint8Array(1 << 20)]);
  }

  expect(await flushUntilRefused(provider)).toBeUndefined();
  const reader = await loadEditor(openClient(url), "early-title");
  expect(reader.getText()).toBe("Title");
  expect(reader.doc.getArray("images").length).toBe(11);
});

test("a document of over 10 MiB saves a backlog after an edit between disconnect and connect", async () => {
  const { provider, doc, text } = await loadEditor(openClient(url), "album", {
    snapshotThresholdBytes: Infinity,
  });
  const pushImages = () => {
    for (let index = 0; index < 11; index++) {
      doc.getArray("images").push([new Uint8Array(1 << 20)]);
    }
  };
  pushImages();
  await provider.flush();
  provider.disconnect();
  text.insert(0, "Title");

  provider.connect();
  pushImages();

  expect(await flushUntilRefused(provider)).toBeUndefined();
  const reader = await loadEditor(openClient(url), "album");
  expect(reader.getText()).toBe("Title");
  expect(reader.doc.getArray("images").length).toBe(22);
});

test.each([
  { destroyed: "provider", loaded: true },
  { destroyed: "provider", loaded: false },
  { destroyed: "doc", loaded: true },
] as const)(
  "an edit directly before destroy of the $destroyed is saved, with loaded=$loaded",
  async ({ destroyed, loaded }) => {
    const log = `last-edit-${destroyed}-${loaded}`;
    const client = openClient(url);
    const editor = loaded
      ? await loadEditor(client, log)
      : openEditor(client, log);

    editor.text.insert(0, "before");
    editor[destroyed].destroy();
    editor.text.insert(0, "after");

    const reader = await loadEditor(openClient(url), log);
    await pollValue(reader.getText).toBe("before");
    expect(editor.errors).toEqual([]);
  },
);

test("a destroyed provider reports an edit that the client's close drops", async () => {
  const client = openClient(url);
  const observed = await loadEditor(client, "dropped-observed");
  const unobserved = await loadEditor(client, "dropped-unobserved");
  unobserved.provider._observers.delete("error");
  const logError = vi.spyOn(console, "error").mockReturnValue();
  onTestFinished(() => logError.mockRestore());

  observed.text.insert(0, "lost");
  unobserved.text.insert(0, "lost");
  observed.provider.destroy();
  client.close();
  unobserved.provider.destroy();

  await pollValue(() => observed.errors.join()).toContain(
    "log=dropped-observed has unsaved changes",
  );
  expect(logError.mock.calls.join()).toContain(
    "log=dropped-unobserved has unsaved changes",
  );
});

test.each([{ isConnected: true }, { isConnected: false }])(
  "without gc, only a deleted value that no append can hold is omitted, with isConnected=$isConnected",
  async ({ isConnected }) => {
    const log = `oversized-${isConnected}`;
    const load = () =>
      loadEditor(openClient(url), log, {}, new Y.Doc({ gc: false }));
    const { provider, doc, text, saveText } = await load();
    if (!isConnected) {
      provider.disconnect();
    }
    text.insert(0, "deleted");
    const version = Y.snapshot(doc);
    doc.getMap("images").set("photo", new Uint8Array(11 << 20));
    provider.connect();
    await pollValue(() => provider.error).toMatchObject({ code: "too-large" });

    doc.getMap("images").delete("photo");
    text.delete(0, text.length);
    await saveText("later");

    const reader = await load();
    expect(reader.getText()).toBe("later");
    const earlier = Y.createDocFromSnapshot(reader.doc, version);
    expect(earlier.getText().toJSON()).toBe("deleted");
  },
);

test("a value that a quota has refused is not sent again after its deletion", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc, saveText } = await loadEditor(client, "quota");
  await saveText("first");
  proxy.injectFault({ status: 429, code: "quota-exceeded" }, isDocumentAppend);
  doc.getMap("images").set("photo", new Uint8Array(2_000_000));
  const error = await new Promise((resolve) =>
    provider.once("connection-error", resolve),
  );
  expect(error).toMatchObject({ code: "quota-exceeded" });

  doc.getMap("images").delete("photo");
  await saveText(" later");

  const { entries, upToDate } = await client.read("quota");
  expect(upToDate).toBe(true);
  expect(Math.max(...entries.map(({ data }) => data.length))).toBeLessThan(
    1000,
  );
  expect((await loadEditor(client, "quota")).getText()).toBe("first later");
});

test("a refused replacement leaves the saved value, although a later one has deleted it", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc, saveText } = await loadEditor(client, "replaced");
  const images = doc.getMap<Uint8Array>("images");
  images.set("photo", new Uint8Array(1));
  await saveText("first");
  const reader = await loadEditor(openClient(url), "replaced");
  const readImages = reader.doc.getMap<Uint8Array>("images");
  const sizes: unknown[] = [];
  readImages.observe(() => sizes.push(readImages.get("photo")?.length));
  proxy.injectFault({ status: 429, code: "quota-exceeded" }, isDocumentAppend);
  images.set("photo", new Uint8Array(2_000_000));
  await new Promise((resolve) => provider.once("connection-error", resolve));

  images.set("photo", new Uint8Array(1_500_000));

  await pollValue(() => sizes).toContain(1_500_000);
  expect(sizes).not.toContain(undefined);
});

/** Resolves after `count` refusals with `code`. Of two, the second is of an append that began after this call. */
function waitForRefusals(
  provider: GemlogProvider,
  code: string,
  count: number,
): Promise<void> {
  const refusals = new Set<Error>();
  const previous = provider.error;
  return new Promise((resolve) =>
    provider.on("connection-error", (error) => {
      if (
        error !== previous &&
        "code" in error &&
        error.code === code &&
        refusals.add(error).size === count
      ) {
        resolve();
      }
    }),
  );
}

// See journal/yjs-deleted-oversized-value.md.
describe.each(["in one task", "around a refusal", "while disconnected"])(
  "if a saved value is replaced twice by 11 MiB %s",
  (timing) => {
    let storedSizeBytes: number | undefined;
    let isFlushed = false;

    test("the provider is `too-large`", async () => {
      const log = `replaced-twice-${timing.replaceAll(" ", "-")}`;
      const { provider, doc } = await loadEditor(openClient(url), log);
      const images = doc.getMap("images");
      images.set("photo", new Uint8Array(1));
      await provider.flush();
      if (timing === "while disconnected") {
        provider.disconnect();
      }
      images.set("photo", new Uint8Array(11 << 20));
      provider.flush().then(
        () => (isFlushed = true),
        () => undefined,
      );
      if (timing === "around a refusal") {
        await waitForRefusals(provider, "too-large", 1);
      }

      images.set("photo", new Uint8Array(11 << 20));
      provider.connect();

      await waitForRefusals(provider, "too-large", 2);
      const reader = await loadEditor(openClient(url), log);
      storedSizeBytes = reader.doc
        .getMap<Uint8Array>("images")
        .get("photo")?.length;
    }, 120_000);

    test.fails("the log keeps the saved value", () => {
      expect(storedSizeBytes).toBe(1);
    });

    (timing === "in one task" ? test.fails : test)(
      "a flush between the replacements stays pending",
      () => {
        expect(isFlushed).toBe(false);
      },
    );
  },
);

describe.each([{ undoable: false }, { undoable: true }])(
  "if a value over the quota is deleted, with undoable=$undoable",
  ({ undoable }) => {
    let storedText: string;

    test("the provider tries to save a later edit", async () => {
      const log = `over-quota-${undoable}`;
      const client = openClient(url);
      const append = client.append.bind(client);
      // A server's quota is approximate, so it might accept the value.
      vi.spyOn(client, "append").mockImplementation((target, data, options) =>
        data.length > 1_000_000
          ? Promise.reject(new RejectedError("quota-exceeded", "injected"))
          : append(target, data, options),
      );
      const { provider, doc, saveText } = await loadEditor(client, log);
      const images = doc.getMap("images");
      if (undoable) {
        new Y.UndoManager(images);
      }
      await saveText("first");
      images.set("photo", new Uint8Array(2_000_000));
      await waitForRefusals(provider, "quota-exceeded", 1);

      images.delete("photo");

      await Promise.race([
        saveText(" later"),
        waitForRefusals(provider, "quota-exceeded", 2),
      ]);
      storedText = (await loadEditor(openClient(url), log)).getText();
      expect(storedText).toMatch(/^first/);
    }, 120_000);

    // An UndoManager retains the value, so each append has it.
    (undoable ? test.fails : test)("the log has that edit", () => {
      expect(storedText).toBe("first later");
    });
  },
);
