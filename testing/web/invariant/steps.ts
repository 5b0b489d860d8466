/** What users, their browser and a backend do. Each step draws its choices from the session's seed. */

import * as prng from "lib0/prng";
import { expect } from "vitest";
import * as Y from "yjs";
import { encodeState } from "../../../client/browser/src/yjs/snapshot-format.js";
import { pollValue } from "../client-fixtures.js";
import { EditModel, listMarkers, listMissing } from "./edit-model.js";
import type { Deployment, EditingSession, Tab } from "./editing-session.js";

declare const gemlog: typeof import("../yjs-page-workload.js");

export type Step = (session: EditingSession) => Promise<void>;

const MAX_DOCUMENT_COUNT = 3;

const selectTab = ({ random, tabs }: EditingSession) =>
  prng.oneOf(random, tabs);

/** Takes one draw whatever the tab has loaded, so that timing does not change the later steps. */
async function selectDocument(session: EditingSession, tab: Tab) {
  const name = prng.oneOf(session.random, session.names);
  return name in (await session.getState(tab)).texts ? name : "root";
}

/** With `leaves`, the page destroys its providers in the task of the edit, and is loaded again. */
async function editText(
  session: EditingSession,
  leaves = false,
  tab = selectTab(session),
): Promise<void> {
  const name = await selectDocument(session, tab);
  const marker = `<${session.createId()}>`;
  session.model.addEdit({ name, marker, user: session.user, pageId: tab.id });
  await tab.workspace!.evaluate(
    (workspace, { marker, name, leaves }) => {
      workspace.appendText(marker, name);
      if (leaves) {
        workspace.destroyProviders();
      }
    },
    { marker, name, leaves },
  );
  if (leaves) {
    await session.reloadTab(tab);
  }
}

async function undoEdit(session: EditingSession): Promise<void> {
  const tab = selectTab(session);
  const name = await selectDocument(session, tab);
  const [before, after] = await tab.workspace!.evaluate((workspace, name) => {
    const getText = () => workspace.getState().texts[name];
    const before = getText();
    workspace.undoEdit(name);
    return [before, getText()];
  }, name);
  await session.getState(tab);
  for (const marker of listMarkers(before).filter(
    (marker) => !after.includes(marker),
  )) {
    const edit = session.model.findEdit(marker)!;
    expect(
      edit.pageId,
      `the page of ${marker}, which an undo has removed`,
    ).toBe(tab.id);
    edit.state = "removed";
  }
}

function selectSubdocument(session: EditingSession): string {
  const { names, random } = session;
  if (
    names.length < MAX_DOCUMENT_COUNT &&
    (names.length === 1 || prng.bool(random))
  ) {
    names.push(`page-${session.createId()}`);
    return names.at(-1)!;
  }
  return prng.oneOf(random, names.slice(1));
}

async function placeSubdocument(session: EditingSession): Promise<void> {
  const name = selectSubdocument(session);
  await selectTab(session).workspace!.evaluate(
    (workspace, name) => workspace.placeSubdocument(name),
    name,
  );
}

async function placeSubdocumentRemotely(
  session: EditingSession,
): Promise<void> {
  const guid = selectSubdocument(session);
  await session.withReader("root", (provider) => {
    provider.doc.getMap("pages").set(guid, new Y.Doc({ guid }));
    return provider.flush();
  });
}

function editRemotely(
  session: EditingSession,
  name = prng.oneOf(session.random, session.names),
): Promise<void> {
  const marker = `<${session.createId()}>`;
  return session.withReader(name, async (provider) => {
    session.model.addEdit({ name, marker, user: "backend", pageId: 0 });
    provider.doc.getText().insert(0, marker);
    await provider.flush();
    session.model.recordSaved([session.model.findEdit(marker)!]);
  });
}

function compactDocument(
  session: EditingSession,
  name: string,
  trims: boolean,
): Promise<void> {
  return session.withReader(name, async (provider) => {
    const entryNumber = await provider.compact();
    if (trims && (await session.backend.findFirstEntryNumber(provider.log))) {
      await session.backend.trim(provider.log, entryNumber + 1);
    }
  });
}

/** A tab opens from it, and has not checked it when the invariant's reader replaces it. */
export async function storeWrongSnapshot(
  session: EditingSession,
): Promise<void> {
  const { random, names, backend, prefix, wrongInsertions } = session;
  const name = prng.oneOf(random, names);
  const kind = prng.oneOf(random, ["insertion", "deletion", "subdocument"]);
  await session.settleTabs();
  await session.unloadTabs();
  await editRemotely(session, name); // A snapshot needs a new position.
  const doc = new Y.Doc();
  await session.withReader(name, (provider) =>
    Y.applyUpdate(doc, Y.encodeStateAsUpdate(provider.doc)),
  );
  const text = doc.getText();
  const id = `wrong-${session.createId()}`;
  if (kind === "deletion") {
    text.delete(0, listMarkers(text.toJSON())[0]!.length);
  } else if (kind === "subdocument" && name === "root") {
    doc.getMap("pages").set(id, new Y.Doc({ guid: id }));
    names.push(id);
    wrongInsertions.push(`[${id}]`);
  } else {
    text.insert(text.length, `<${id}>`);
    wrongInsertions.push(`<${id}>`);
  }
  session.hasWrongSnapshot = true;
  await backend.putSnapshot(
    prefix + name,
    await backend.getLastEntryNumber(prefix + name),
    await encodeState({
      update: Y.encodeStateAsUpdateV2(doc),
      hasDeletedContent: false,
    }),
  );
  for (const tab of session.tabs) {
    await session.reloadTab(tab, prng.oneOf(random, [0, 1000, 3000]));
    await pollValue(() => session.getState(tab)).toMatchObject({
      isSynced: true,
    });
  }
  await session.checkInvariant();
  await editText(session, /* leaves= */ prng.bool(random));
}

async function clearStorage(session: EditingSession): Promise<void> {
  const { model, tabs, browser } = session;
  const states = await Promise.all(tabs.map((tab) => session.getState(tab)));
  const shown = states.flatMap(({ texts }) => model.listShownEdits(texts));
  model.recordDropped(
    model.listEdits("unsaved").filter((edit) => !shown.includes(edit)),
  );
  const protocol = await tabs[0].page.context().newCDPSession(tabs[0].page);
  await protocol.send("Storage.clearDataForOrigin", {
    origin: browser.origin,
    storageTypes: "indexeddb",
  });
}

/** As the manual says: flush, destroy, discard. The user stays if a flush does not resolve. */
async function signOut(session: EditingSession): Promise<void> {
  const { model, tabs, network, user } = session;
  if (network.mode === "online") {
    await session.settleTabs();
  }
  const unsaved = model.listEdits("unsaved", user);
  const flushed = await Promise.all(
    tabs.map(({ workspace }) =>
      workspace!.evaluate((workspace) => workspace.tryFlush(1000)),
    ),
  );
  if (flushed.every(Boolean)) {
    model.recordSaved(unsaved);
    await session.checkInvariant();
    await Promise.all(
      tabs.map(({ workspace }) =>
        workspace!.evaluate((workspace) => workspace.signOut()),
      ),
    );
    await session.unloadTabs();
    expect(
      await session.listStoredUpdates(),
      "the records after a sign-out",
    ).toEqual([]);
    model.recordDropped(model.listEdits("unsaved"));
    await switchUser(session);
  }
}

/** Without a sign-out, so the unsaved edits stay for their user. */
async function switchUser(session: EditingSession): Promise<void> {
  await session.unloadTabs();
  session.user = session.user === "ada" ? "bob" : "ada";
  await session.reloadTabs();
}

/** The network fails, the user leaves a view with an edit, and signs out on the next page. */
async function leaveDuringOutage(session: EditingSession): Promise<void> {
  session.network.setMode("silent");
  await editText(session, /* leaves= */ true);
  session.network.setMode("offline");
  await session.reloadTabs();
  await signOut(session);
}

/** Compacts a document, forks it away, deletes it and forks it back. */
async function renameAndRestore(session: EditingSession): Promise<void> {
  const { backend, prefix, model, deployment } = session;
  const name = prng.oneOf(session.random, session.names);
  await editRemotely(session, name);
  await session.settleTabs();
  await session.unloadTabs();
  model.recordDropped(
    model.listEdits("unsaved").filter((edit) => edit.name === name),
  );
  await compactDocument(session, name, /* trims= */ true);
  const archive = `${prefix}archive-${session.createId()}`;
  await backend.fork(prefix + name, archive);
  // Over HTTP, the fork would reserve the name.
  await deployment.cluster.startCommand([
    "delete",
    prefix + name,
    "--directory",
    deployment.cluster.directory,
  ]);
  await backend.fork(archive, prefix + name);
  await editRemotely(session, name);
  await compactDocument(session, name, /* trims= */ false);
  await session.reloadTabs();
}

/** More than one append holds, in one checkpoint. */
async function saveLargeBacklog(session: EditingSession): Promise<void> {
  const tab = selectTab(session);
  session.network.setMode("offline");
  await tab.workspace!.evaluate(({ root }) => {
    for (let index = 0; index < 1011; index++) {
      root
        .getMap("images")
        .set(String(index), new Uint8Array(index < 11 ? 1_000_000 : 1));
    }
  });
  await pollValue(() =>
    tab.page.evaluate(
      async (prefix) =>
        (await gemlog.listRecords(prefix)).some(
          ({ update }) => update.length > 11_000_000,
        ),
      session.prefix,
    ),
  ).toBe(true);
  await session.reloadTab(tab);
  session.network.setMode("online");
  await session.waitUntilSaved(tab);
  await session.withReader("root", (provider) => {
    expect(provider.doc.getMap("images").size).toBe(1011);
    provider.doc.getMap("images").clear();
    return provider.flush();
  });
  await compactDocument(session, "root", /* trims= */ true);
  for (const { workspace } of session.tabs) {
    await pollValue(() =>
      workspace!.evaluate(({ root }) => root.getMap("images").size),
    ).toBe(0);
  }
  await session.reloadTabs(); // A page without gc keeps the images.
  await session.settleTabs();
}

/** The tabs show their stored documents offline, and some leave them, before the new cluster answers. */
export async function recreateCluster(
  session: EditingSession,
  next: Deployment,
): Promise<void> {
  const { network, tabs, random } = session;
  network.setMode("offline");
  await editText(session);
  await session.unloadTabs();
  session.useDeployment(next);
  await session.reloadTabs();
  for (const tab of tabs) {
    await pollValue(() => session.getState(tab)).toMatchObject({
      isOffline: true,
    });
    if (prng.bool(random)) {
      await tab.workspace!.evaluate((workspace) =>
        workspace.destroyProviders(),
      );
    }
  }
  network.setMode("online");
  for (const tab of tabs) {
    await pollValue(() => session.getState(tab)).toMatchObject({
      isOffline: false,
    });
  }
  await session.unloadTabs();
  session.obsoleteMarkers = session.model
    .listEdits("saved")
    .map(({ marker }) => marker);
  session.model = new EditModel();
  await session.reloadTabs();
  await session.settleTabs();
  session.names = ["root"];
}

/** A reader has everything or says that it does not, and a compaction destroys no snapshot. It ends a run. */
export async function trimTooFar(session: EditingSession): Promise<void> {
  const { backend, model, prefix, random } = session;
  const name = prng.oneOf(random, session.names);
  await session.unloadTabs();
  await editRemotely(session, name);
  await compactDocument(session, name, prng.bool(random));
  await editRemotely(session, name);
  await backend.trim(
    prefix + name,
    (await backend.getLastEntryNumber(prefix + name)) + 1,
  );
  const snapshots = await backend.listSnapshots(prefix + name);
  await session.withReader(name, async (provider) => {
    const saved = model.listEdits("saved").filter((edit) => edit.name === name);
    const missing = listMissing(saved, {
      [name]: provider.doc.getText().toJSON(),
    });
    expect(
      provider.saveState === "saved" ? missing : [],
      "edits that a saved reader of a trimmed log lacks",
    ).toEqual([]);
    await provider.compact().catch(() => undefined);
  });
  expect(await backend.listSnapshots(prefix + name)).toEqual(snapshots);
}

/** Every run has these, with their weights. */
export const BASIC_STEPS: Record<string, [number, Step]> = {
  editText: [8, (session) => editText(session)],
  editRemotely: [1, (session) => editRemotely(session)],
  reloadTab: [2, (session) => session.reloadTab(selectTab(session))],
  goOffline: [
    2,
    (session) => Promise.resolve(session.network.setMode("offline")),
  ],
  goSilent: [
    1,
    (session) => Promise.resolve(session.network.setMode("silent")),
  ],
  goOnline: [
    1,
    (session) => Promise.resolve(session.network.setMode("online")),
  ],
  settleTabs: [2, (session) => session.settleTabs()],
};

/** A run has about half of these, so that one failure does not hide the others. */
export const OPTIONAL_STEPS: Record<string, [number, Step]> = {
  undoEdit: [3, undoEdit],
  placeSubdocument: [4, placeSubdocument],
  placeSubdocumentRemotely: [2, placeSubdocumentRemotely],
  editAndLeave: [2, (session) => editText(session, /* leaves= */ true)],
  compactDocument: [
    2,
    (session) =>
      compactDocument(
        session,
        prng.oneOf(session.random, session.names),
        prng.bool(session.random),
      ),
  ],
  clearStorage: [2, clearStorage],
  signOut: [1, signOut],
  switchUser: [1, switchUser],
  leaveDuringOutage: [1, leaveDuringOutage],
  renameAndRestore: [0.7, renameAndRestore],
  saveLargeBacklog: [0.3, saveLargeBacklog],
};
