/** Changes that a document makes in reaction to an update from its log. */

import { afterAll, beforeAll, expect, test, vi } from "vitest";
import * as Y from "yjs";
import {
  decodeEntry,
  encodeEntry,
} from "../../client/browser/src/yjs/entry-format.js";
import { StoredDocument } from "../../client/browser/src/yjs/stored-document.js";
import { openClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { compactAndTrim, loadEditor, openEditor } from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  vi.stubEnv("NODE_TLS_REJECT_UNAUTHORIZED", "0"); // The cluster has a CA of its own.
  cluster = await Cluster.start(
    {},
    "--secure",
    "--servers=1",
    "--controllers=1",
  );
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

async function openClientWith(operations: string) {
  const token = await cluster.createToken("ada", operations, "--prefix=");
  return openClient(url, { getToken: () => token });
}

/** Returns a word that two editors have made bold concurrently. */
function encodeRedundantFormatting(
  getText = (doc: Y.Doc) => doc.getText(),
): Uint8Array {
  const docs = [new Y.Doc(), new Y.Doc()];
  getText(docs[0]).insert(0, "word");
  Y.applyUpdate(docs[1], Y.encodeStateAsUpdate(docs[0]));
  docs.forEach((doc) => getText(doc).format(0, 4, { bold: true }));
  return encodeEntry(docs.map((doc) => Y.encodeStateAsUpdate(doc)));
}

test("an observer's deletion with the provider's origin is saved", async () => {
  const client = await openClientWith("read,append");
  const { provider, doc, text } = await loadEditor(client, "limited");
  const flushed = new Promise((resolve) =>
    text.observe((_, { origin }) => {
      if (text.length > 5) {
        doc.transact(() => text.delete(5, text.length - 5), origin);
        resolve(provider.flush());
      }
    }),
  );

  await (await loadEditor(client, "limited")).saveText("hello world");
  await flushed;

  expect((await loadEditor(client, "limited")).getText()).toBe("hello");
});

test("only a viewer's own formatting is an unsaved change", async () => {
  const writer = await openClientWith("read,append");
  await writer.append("formatted", encodeRedundantFormatting());
  const { provider, text } = await loadEditor(
    await openClientWith("read"),
    "formatted",
  );
  const errors: Error[] = [];
  provider.on("connection-error", (error) => errors.push(error));
  await pollValue(() => provider.saveState).toBe("saved");

  await writer.append("formatted", encodeRedundantFormatting());
  await pollValue(() => text.length).toBe(8);
  await pollValue(() => provider.saveState).toBe("saved");
  expect(errors).toEqual([]);

  text.format(0, 8, { bold: null });
  await pollValue(() => provider.error).toMatchObject({ code: "forbidden" });
  expect(provider.hasUnsavedChanges).toBe(true);
});

test("a snapshot deletes no format mark that the log has", () => {
  const data = encodeRedundantFormatting((doc) => {
    const texts = doc.getMap<Y.Text>();
    return texts.get("nested") ?? texts.set("nested", new Y.Text());
  });
  const stored = new StoredDocument(new Y.Doc());
  decodeEntry(data).forEach((update, index) =>
    stored.applyPage(
      {
        entries: [
          {
            number: index + 1,
            timestampMillis: 0,
            data: encodeEntry([update]),
          },
        ],
        nextEntryNumber: index + 2,
        cursor: "",
        createdAfter: 0,
        upToDate: true,
        closed: false,
      },
      (error) => expect.fail(error.message),
    ),
  );

  const { structs, ds } = Y.decodeUpdateV2(stored.getState().update);

  expect(structs).toHaveLength(6);
  expect(ds.clients.size).toBe(0);
});

test.each([
  { boundary: "transaction", updateCount: 1000, updateBytes: 1 },
  { boundary: "page", updateCount: 3, updateBytes: 2 << 20 },
])(
  "loading keeps format marks that were redundant at the end of a $boundary",
  async ({ boundary, updateCount, updateBytes }) => {
    const [ada, bob] = [new Y.Doc(), new Y.Doc()];
    const updates: Uint8Array[] = [];
    ada.on("update", (update) => updates.push(update));
    ada.getText().insert(0, "draft ");
    Y.applyUpdate(bob, updates[0]);
    bob.on("update", (update) => updates.push(update));
    ada.getText().delete(0, 5);
    bob.getText().format(0, 5, { bold: true });
    const concurrentUpdates = updates.splice(0);
    while (
      concurrentUpdates.length + updates.length < updateCount ||
      updates.length === 0
    ) {
      ada.getText("padding").insert(0, "x".repeat(updateBytes));
    }
    const client = await openClientWith("read,append");
    await client.append(
      boundary,
      encodeEntry([...concurrentUpdates, ...updates.splice(0)]),
    );
    bob.getText().insert(2, "bold");
    await client.append(boundary, encodeEntry(updates));

    const { text } = await loadEditor(client, boundary);

    expect(text.toDelta()[0]).toEqual({
      insert: "bold",
      attributes: { bold: true },
    });
  },
);

test.each([
  { event: "update", source: "local" },
  { event: "update", source: "remote" },
  { event: "beforeTransaction", source: "local" },
  { event: "afterTransactionCleanup", source: "local" },
] as const)(
  "edits are saved after a listener of $event has thrown on a $source edit",
  async ({ event, source }) => {
    const client = await openClientWith("read,append");
    const log = `throwing-${event}-${source}`;
    const doc = new Y.Doc();
    let throwing = false;
    // This listener precedes the provider's.
    doc.on(event, () => {
      if (throwing) {
        throwing = false;
        throw new Error("quota exceeded");
      }
    });
    const { provider, text, errors, saveText } = await loadEditor(
      client,
      log,
      {},
      doc,
    );
    throwing = true;
    if (source === "local") {
      expect(() => text.insert(0, "first")).toThrow("quota exceeded");
    } else {
      await (await loadEditor(client, log)).saveText("first");
      await pollValue(() => errors.length).toBe(1);
    }

    await saveText(" second");

    expect(provider.saveState).toBe("saved");
    expect((await loadEditor(client, log)).getText()).toBe("first second");
  },
);

test("edits are saved after listeners have thrown on a subdocument's insertion and destruction", async () => {
  const client = await openClientWith("read,append");
  const { doc, saveText } = await loadEditor(client, "throwing-page");
  const throwError = () => {
    throw new Error("quota exceeded");
  };
  const page = new Y.Doc();
  doc.once("subdocs", throwError);
  page.once("destroy", throwError);
  const pages = doc.getMap("pages");
  expect(() => pages.set("page", page)).toThrow("quota exceeded");
  expect(() => pages.delete("page")).toThrow("quota exceeded");

  await saveText("later");

  expect((await loadEditor(client, "throwing-page")).getText()).toBe("later");
});

test("flush fails if a listener has thrown before the provider's creation", async () => {
  const client = await openClientWith("read,append");
  const doc = new Y.Doc();
  doc.once("update", () => {
    throw new Error("quota exceeded");
  });
  expect(() => doc.getText().insert(0, "first")).toThrow("quota exceeded");
  const { provider, saveText } = await loadEditor(client, "broken", {}, doc);

  await expect(saveText(" second")).rejects.toThrow("listener");

  expect(provider.saveState).toBe("offline");
  const copy = new Y.Doc();
  Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
  await (await loadEditor(client, "broken", {}, copy)).provider.flush();
  expect((await loadEditor(client, "broken")).getText()).toBe("first second");
});

test("a viewer stays saved if another provider delivers redundant format marks", async () => {
  const entry = encodeRedundantFormatting();
  const { provider, doc, getText } = await loadEditor(
    await openClientWith("read"),
    "relayed",
  );
  decodeEntry(entry).forEach((update) => Y.applyUpdate(doc, update, "relay"));

  await (await openClientWith("read,append")).append("relayed", entry);

  await provider.flush();
  expect(getText()).toBe("word");
});

test("a snapshot keeps deleted content if gc is turned off after the provider's creation", async () => {
  const client = await openClientWith("read,append,manage");
  const { provider, doc, text, saveText } = await loadEditor(client, "no-gc");
  doc.gc = false;
  await saveText("first version");
  const version = Y.snapshot(doc);
  text.delete(0, text.length);
  await provider.flush();
  await (await loadEditor(client, "no-gc")).saveText("second version");
  await pollValue(() => text.toJSON()).toBe("second version");

  await compactAndTrim(provider);

  const reader = await loadEditor(
    client,
    "no-gc",
    {},
    new Y.Doc({ gc: false }),
  );
  expect(Y.createDocFromSnapshot(reader.doc, version).getText().toJSON()).toBe(
    "first version",
  );
});

test("a viewer stays saved if a subdocument with redundant format marks moves", async () => {
  const writerClient = await openClientWith("read,append");
  const writer = await loadEditor(writerClient, "moved-marks");
  const guid = "moved-marks/page";
  const insertPage = () =>
    writer.doc.getMap("pages").set("page", new Y.Doc({ guid }));
  insertPage();
  await writer.provider.flush();
  const { provider, doc } = await loadEditor(
    await openClientWith("read"),
    "moved-marks",
  );
  const page = await loadEditor(provider.client, guid, {}, [...doc.subdocs][0]);
  doc.on("subdocs", ({ loaded }) =>
    loaded.forEach((child) => openEditor(provider.client, guid, {}, child)),
  );
  page.provider.disconnect();
  await writerClient.append(guid, encodeRedundantFormatting());
  page.provider.once("sync", () => page.provider.disconnect());
  page.provider.connect();
  await pollValue(page.getText).toBe("word");
  expect(page.provider.hasUnsavedChanges).toBe(false);

  insertPage();
  await pollValue(() => page.doc.isDestroyed).toBe(true);
  await provider.flush();

  expect(provider.saveState).toBe("saved");
});

test("a viewer keeps format marks whose text arrives later", async () => {
  const [ada, bob] = [new Y.Doc(), new Y.Doc()];
  ada.getText().insert(0, "draft ");
  Y.applyUpdate(bob, Y.encodeStateAsUpdate(ada));
  ada.getText().delete(0, 5);
  bob.getText().format(0, 5, { bold: true });
  const writer = await openClientWith("read,append");
  const appendDocuments = () =>
    writer.append(
      "late-text",
      encodeEntry([ada, bob].map((doc) => Y.encodeStateAsUpdate(doc))),
    );
  await appendDocuments();
  const viewer = await loadEditor(await openClientWith("read"), "late-text");

  bob.getText().insert(2, "bold");
  await appendDocuments();
  await pollValue(viewer.getText).toBe("bold ");

  expect(viewer.text.toDelta()[0]).toEqual({
    insert: "bold",
    attributes: { bold: true },
  });
});
