import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, test } from "vitest";
import * as Y from "yjs";
import { encodeEntry } from "../../client/browser/src/yjs/entry-format.js";
import { StoredDocument } from "../../client/browser/src/yjs/stored-document.js";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { connectProvider } from "./editor.js";
import {
  compactAndTrim,
  isDocumentAppend,
  loadEditor,
  openEditor,
} from "./yjs-fixtures.js";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start(
    { GEMLOG_HTTP_DRAIN_DELAY: "1s" },
    "--servers=1",
    "--controllers=1",
  );
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

async function readStoredText(log: string): Promise<string> {
  const { getText, provider } = await loadEditor(openClient(url), log);
  provider.destroy();
  return getText();
}

/** Returns the updates of another editor that types `words`. */
function createUpdates(...words: string[]): Uint8Array[] {
  const doc = new Y.Doc();
  const updates: Uint8Array[] = [];
  doc.on("update", (update) => updates.push(update));
  words.forEach((word) => doc.getText().insert(doc.getText().length, word));
  return updates;
}

test("the manual's example saves its edit, and then exits", async () => {
  const [, example] = (await readFile("docs/yjs.md", "utf8")).split(
    /```(?:ts)?/,
  );
  await promisify(execFile)(process.execPath, [
    "--input-type=module",
    "--eval",
    example.replace(/urls: \[.*?\]/s, `urls: ["${url}"]`),
  ]);
  expect(await readStoredText("notes/docs/plan")).toBe("hello");
});

test("the cookbook's recipes run in order", async () => {
  const cookbook = await readFile("docs/cookbook.md", "utf8");
  const recipes = [...cookbook.matchAll(/```js\n(.*?)```/gs)]
    .map((block) => block[1])
    .join("")
    .replace(/urls: \[.*?\]/s, `urls: ["${url}"]`);
  const { stdout } = await promisify(execFile)(process.execPath, [
    "--input-type=module",
    "--eval",
    `${recipes} provider.destroy(); client.close();`,
  ]);
  expect(stdout).toBe("v1 First draft\nhello\n");
  expect(await readStoredText("docs/plan-copy")).toBe("First draft");
});

test("events follow a connection, an edit and a disconnection", async () => {
  const { provider, saveText } = openEditor(openClient(url), "events");
  const events: unknown[] = [];
  provider.on("status", ({ status }) => events.push(status));
  provider.on("sync", (synced) => events.push(synced));
  provider.on("save-state", ({ state }) => events.push(state));
  await pollValue(() => provider.synced).toBe(true);
  await saveText("edit");
  provider.disconnect();
  await sleep(0);
  const isStatus = (event: unknown) => String(event).includes("connect");
  expect(events.filter((event) => !isStatus(event))).toEqual([
    "saved",
    true,
    "saving",
    "saved",
    "offline",
    false,
  ]);
  expect([...new Set(events.filter(isStatus))]).toEqual([
    "connecting",
    "connected",
    "disconnected",
  ]);
});

test.each(["a/../b", "..", "a//b/", " ?#&+%2F\\", "é".repeat(256)])(
  "the document name %# round-trips",
  async (log) => {
    const client = openClient(url);
    await openEditor(client, log).saveText(log);
    expect(await readStoredText(log)).toBe(log);
    expect(await (await fetch(`${url}/v1/streams`)).json()).toContain(log);
  },
);

test("an edit is unsaved within its transaction and its observers", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, doc, text } = await loadEditor(client, "observed");
  const states: string[] = [];
  const recordStates = () => {
    states.push(provider.saveState);
    void provider.flush().then(() => states.push("flushed"));
  };
  proxy.setOnline(false);
  text.observe(recordStates);
  doc.transact(() => {
    text.insert(0, "edit");
    recordStates();
  });
  await pollValue(() => provider.saveState).toBe("offline");
  expect(states).toEqual(["saving", "saving"]);
  proxy.setOnline(true);
  await pollValue(() => states.slice(2)).toEqual(["flushed", "flushed"]);
  expect(await readStoredText("observed")).toBe("edit");
});

test("a deletion from another provider is stored, although it precedes its content", async () => {
  const client = openClient(url);
  const { provider, doc, getText } = await loadEditor(client, "early-deletion");
  const [insertion] = createUpdates("xy");
  const peer = new Y.Doc();
  Y.applyUpdate(peer, insertion);
  peer.on("update", (update) => Y.applyUpdate(doc, update, peer));
  peer.getText().delete(0, 1);
  await client.append("early-deletion", encodeEntry([insertion]));
  await pollValue(getText).toBe("y");
  await provider.flush();
  expect(await readStoredText("early-deletion")).toBe("y");
});

test("existing content and a deletion while disconnected are sent, and nothing else", async () => {
  const client = openClient(url);
  const doc = new Y.Doc();
  doc.getText().insert(0, "imported");
  const { provider, text } = openEditor(client, "import", {}, doc);
  expect(provider.hasUnsavedChanges).toBe(true);
  await provider.flush();
  provider.disconnect();
  text.delete(0, 2);
  provider.connect();
  await provider.flush();
  expect(await readStoredText("import")).toBe("ported");

  provider.destroy();
  await openEditor(client, "import", {}, doc).provider.flush();
  expect(await client.getLastEntryNumber("import")).toBe(2);
});

test("a refused update is reported, and is saved before later ones", async () => {
  const { client, proxy } = await openProxiedClient(url);
  const { provider, text, saveText } = await loadEditor(client, "refused");
  proxy.injectFault({ status: 507, code: "storage-full" }, isDocumentAppend);
  text.insert(0, "first");
  expect(provider.saveState).toBe("saving");
  await pollValue(() => provider.error).toMatchObject({ code: "storage-full" });
  expect(provider.saveState).toBe("offline");
  await saveText(" second");
  expect(provider.saveState).toBe("saved");
  expect(await readStoredText("refused")).toBe("first second");
});

test("an oversized edit is reported, and saving resumes once it is deleted", async () => {
  const { provider, text, saveText } = await loadEditor(
    openClient(url),
    "oversized",
  );
  text.insert(0, "x".repeat(11 << 20));
  await pollValue(() => provider.error).toMatchObject({ code: "too-large" });
  text.delete(0, text.length);
  await saveText("small");
  expect(await readStoredText("oversized")).toBe("small");
});

test("flush fails when the client closes with an unsaved edit", async () => {
  const client = openClient(url);
  const { provider, saveText } = await loadEditor(client, "closing");
  const result = saveText("unsaved");
  client.close();
  await expect(result).rejects.toMatchObject({ code: "client-closed" });
  expect([provider.saveState, provider.hasUnsavedChanges]).toEqual([
    "offline",
    true,
  ]);
});

test("content from another provider is saved, also if it waited for an update from the log", async () => {
  const client = openClient(url);
  const editor = await loadEditor(client, "relayed");
  const [first, second] = createUpdates("one ", "two ");
  Y.applyUpdate(editor.doc, second);
  await client.append("relayed", encodeEntry([first]));
  await pollValue(editor.getText).toBe("one two ");
  await editor.saveText("three");
  expect(await readStoredText("relayed")).toBe("one two three");
});

test("a compaction does not make other editors load the log again", async () => {
  const client = openClient(url);
  const first = await loadEditor(client, "compacted");
  await first.saveText("one");
  const syncEvents: boolean[] = [];
  first.provider.on("sync", (synced) => syncEvents.push(synced));
  const states = new Set<string>();
  first.provider.on("save-state", ({ state }) => {
    // A slow handshake also makes the client, and with it the provider, offline.
    if (client.getStatus().state !== "offline") {
      states.add(state);
    }
  });
  for (const word of ["two", "three"]) {
    const other = await loadEditor(client, "compacted");
    await compactAndTrim(other.provider);
    await other.saveText(word);
    await pollValue(first.getText).toContain(word);
    await first.saveText(" ");
  }
  expect(syncEvents).toEqual([]);
  expect(states).toEqual(new Set(["saving", "saved"]));
});

test("concurrent editors and compactions lose nothing", async () => {
  const editors = await Promise.all(
    [..."abcd"].map(async (letter) => ({
      letter,
      ...(await loadEditor(openClient(url), "busy", {
        snapshotThresholdBytes: 200,
      })),
    })),
  );
  await Promise.all(
    editors.map(async ({ letter, text, provider }, editorIndex) => {
      for (let index = 0; index < 100; index++) {
        text.insert((index * 7) % (text.length + 1), `${letter}-`);
        text.delete(text.toString().indexOf(`${letter}-`) + 1, 1);
        if (index % 10 === editorIndex) {
          provider.disconnect();
          provider.connect();
        } else if (index % 7 === 0 && provider.synced) {
          await compactAndTrim(provider);
        }
        await provider.flush();
      }
    }),
  );
  const storedText = await readStoredText("busy");
  expect([...storedText].sort().join("")).toBe(
    [..."abcd"].map((letter) => letter.repeat(100)).join(""),
  );
  for (const { getText, errors } of editors) {
    await pollValue(getText).toBe(storedText);
    expect(errors).toEqual([]);
  }
}, 120_000);

test("a snapshot keeps an update whose predecessor is not stored yet", async () => {
  const client = openClient(url);
  const [first, second] = createUpdates("one ", "two");
  await client.append("gap", encodeEntry([second]));
  const { provider } = await loadEditor(client, "gap");
  expect(provider.saveState).toBe("saved");
  await compactAndTrim(provider);
  provider.destroy();
  await client.append("gap", encodeEntry([first]));
  expect(await readStoredText("gap")).toBe("one two");
});

test("an entry of another format is reported, skipped and never trimmed", async () => {
  const client = openClient(url);
  await client.append("foreign", "hello");
  const { provider, errors, saveText } = await loadEditor(client, "foreign", {
    snapshotThresholdBytes: 1,
  });
  await saveText("edit");
  expect(await readStoredText("foreign")).toBe("edit");
  await expect(provider.compact()).rejects.toThrow("entryNumber=1");
  expect(String(errors)).toContain("entryNumber=1 is not a Yjs update");
  expect((await client.read("foreign")).entries).toHaveLength(2);
});

test("an observer's exception is reported, and later updates arrive", async () => {
  const client = openClient(url);
  const reader = await loadEditor(client, "observer");
  reader.text.observe(() => {
    throw new Error("observer failed");
  });
  const writer = openEditor(client, "observer");
  await writer.saveText("one ");
  await pollValue(() => String(reader.errors)).toContain("observer failed");
  await writer.saveText("two");
  await pollValue(reader.getText).toBe("one two");
});

test("awareness reaches a later editor of an empty document, and follows reconnections", async () => {
  const { provider: first } = await loadEditor(openClient(url), "presence");
  first.awareness.setLocalState({ name: "Ada" });
  const { provider: second } = await loadEditor(openClient(url), "presence");
  second.awareness.setLocalState({ name: "Bob" });
  const getNames = () =>
    [first, second].map(({ awareness }) =>
      [...awareness.getStates().values()].map(({ name }) => name).join(),
    );
  await pollValue(getNames).toEqual(["Ada,Bob", "Bob,Ada"]);
  first.disconnect();
  await pollValue(getNames).toEqual(["Ada", "Bob"]);
  first.connect();
  await pollValue(getNames).toEqual(["Ada,Bob", "Bob,Ada"]);
});

test("the stock provider shares documents, snapshots and awareness", async () => {
  const stock = await connectProvider(url, "shared");
  await stock.appendText("stock");
  stock.awareness.setLocalState({ name: "Ada" });
  const { provider, getText, saveText } = await loadEditor(
    openClient(url),
    "notes/docs/shared",
  );
  expect(getText()).toBe("stock");
  await pollValue(() => [
    ...provider.awareness.getStates().values(),
  ]).toContainEqual({ name: "Ada" });
  await saveText(" and own");
  await pollValue(() => stock.text.toString()).toBe("stock and own");
  await provider.compact();
  expect((await connectProvider(url, "shared")).text.toString()).toBe(
    "stock and own",
  );
});
