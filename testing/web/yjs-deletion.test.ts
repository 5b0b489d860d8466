import { afterAll, beforeAll, expect, test } from "vitest";
import * as Y from "yjs";
import { openClient, openProxiedClient, pollValue } from "./client-fixtures.js";
import { Cluster } from "./cluster.js";
import { compactAndTrim, loadEditor, openEditor } from "./yjs-fixtures.js";

const DELETED = { name: "RejectedError", code: "deleted" };
const SECRET = "CONFIDENTIAL";

let cluster: Cluster;
let url: string;

beforeAll(async () => {
  cluster = await Cluster.start({}, "--servers=1", "--controllers=1");
  [{ httpUrl: url }] = await cluster.getServers();
});

afterAll(() => cluster?.remove());

async function deleteLog(log: string): Promise<void> {
  const response = await fetch(`${url}/v1/stream/${log}`, { method: "DELETE" });
  expect(response.status).toBe(204);
}

async function expectAbsent(log: string): Promise<void> {
  expect((await fetch(`${url}/v1/stream/${log}`)).status).toBe(404);
}

async function readStoredBytes(log: string): Promise<string> {
  return (await fetch(`${url}/v1/stream/${log}`)).text();
}

async function loadSavedEditor(log: string, client = openClient(url)) {
  const editor = await loadEditor(client, log);
  await editor.saveText(SECRET);
  return editor;
}

test.each([false, true])(
  "an idle provider ends when its log is deleted, with closed=%s",
  async (closed) => {
    const log = `idle-${closed}`;
    const { provider, saveText } = await loadSavedEditor(log);
    const states: unknown[] = [];
    provider.on("save-state", (state) => states.push(state));
    if (closed) {
      await fetch(`${url}/v1/stream/${log}`, {
        method: "POST",
        headers: { "stream-closed": "true" },
      });
    }

    await deleteLog(log);

    await pollValue(() => states.at(-1)).toMatchObject({
      state: "offline",
      error: DELETED,
    });
    provider.connect();
    await expect(saveText("!")).rejects.toMatchObject(DELETED);
    await expectAbsent(log);
  },
);

test.each(["edit", "compaction"])(
  "the %s that is concurrent with the delete stores nothing",
  async (action) => {
    const { client, proxy } = await openProxiedClient(url);
    await loadSavedEditor(action);
    const { provider, saveText } = await loadEditor(client, action);
    proxy.setOnline(false);
    const outcome = (
      action === "edit" ? saveText("!") : provider.compact()
    ).catch((error: unknown) => error);

    await deleteLog(action);
    proxy.setOnline(true);

    expect(await outcome).toBeInstanceOf(Error);
    await pollValue(() => provider.error).toMatchObject(DELETED);
    await expectAbsent(action);
  },
);

test.each(["offline", "disconnected", "replaced", "restored", "destroyed"])(
  "a provider that was %s during the delete stays out of the recreated, compacted log",
  async (log) => {
    const { client, proxy } = await openProxiedClient(url);
    const { provider, doc, text, errors } = await loadSavedEditor(log, client);
    proxy.setOnline(false);
    if (log !== "offline" && log !== "destroyed") {
      provider.disconnect();
    }
    text.insert(3, "!");
    await deleteLog(log);
    const successor = await loadEditor(openClient(url), log);
    await successor.saveText("new");
    await pollValue(() => readStoredBytes(log)).toContain("new");
    await compactAndTrim((await loadEditor(openClient(url), log)).provider);

    let flushed: Promise<void> | undefined;
    if (log === "destroyed") {
      provider.destroy();
    } else if (log === "replaced") {
      flushed = openEditor(client, log, {}, doc).provider.flush();
    } else if (log === "restored") {
      const copy = new Y.Doc();
      Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
      flushed = openEditor(
        client,
        log,
        { createdAfter: provider.createdAfter },
        copy,
      ).provider.flush();
    } else {
      provider.connect();
      flushed = provider.flush();
    }
    proxy.setOnline(true);

    await (flushed
      ? expect(flushed).rejects.toMatchObject(DELETED)
      : pollValue(() => errors).toMatchObject([{ cause: DELETED }]));
    expect(text.toJSON()).not.toContain("new");
    expect(await readStoredBytes(log)).not.toMatch(/CON|FIDENTIAL/);
    await successor.saveText(" text");
    expect((await loadEditor(openClient(url), log)).getText()).toBe("new text");
  },
);

test("the application stores a deleted document again through a copy", async () => {
  const { provider, doc } = await loadSavedEditor("copied");
  await deleteLog("copied");
  await pollValue(() => provider.error).toMatchObject(DELETED);

  const copy = new Y.Doc();
  Y.applyUpdate(copy, Y.encodeStateAsUpdate(doc));
  await openEditor(provider.client, "copied", {}, copy).provider.flush();

  expect((await loadEditor(openClient(url), "copied")).getText()).toBe(SECRET);
});

test.each(["parent", "page"])(
  "an edit of a related document does not store the deleted %s again",
  async (deleted) => {
    const client = openClient(url);
    const parent = await loadSavedEditor(`${deleted}/parent`, client);
    const subdocument = parent.doc.getMap("pages").set("page", new Y.Doc());
    const page = await loadEditor(client, `${deleted}/page`, {}, subdocument);
    await page.saveText(SECRET);
    await parent.provider.flush();
    const [ended, related] =
      deleted === "parent" ? [parent, page] : [page, parent];

    await deleteLog(ended.provider.log);
    await related.saveText("!");

    await pollValue(() => ended.provider.error).toMatchObject(DELETED);
    await expectAbsent(ended.provider.log);
  },
);
