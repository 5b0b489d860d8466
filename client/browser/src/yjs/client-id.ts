import { uint32 } from "lib0/random";
import type { Awareness } from "y-protocols/awareness";
import type * as Y from "yjs";

const protectedDocs = new WeakSet<Y.Doc>();
/** The id that each document had inherited. */
const replacedClientIds = new WeakMap<Y.Doc, number>();

/**
 * Yjs gives every instance of a subdocument its parent's `clientID`. A second instance that is edited
 * before it has loaded would reuse the ids of the first one's edits. This gives each document in the
 * tree of `doc` an id of its own, before any listener of the application can edit it.
 */
export function protectClientIds(doc: Y.Doc): void {
  if (protectedDocs.has(doc)) {
    return;
  }
  protectedDocs.add(doc);
  const protectParent = () => {
    const parent = findParent(doc);
    if (parent) {
      protectClientIds(parent);
    }
  };
  replaceInheritedClientId(doc);
  keepClientIdOnInsertion(doc);
  protectParent();
  doc.on("beforeTransaction", () => {
    protectParent();
    replaceInheritedClientId(doc);
  });
  doc.on("beforeObserverCalls", ({ subdocsAdded }) =>
    subdocsAdded.forEach(protectClientIds),
  );
  doc._transactionCleanups.forEach(({ subdocsAdded }) =>
    subdocsAdded.forEach(protectClientIds),
  );
  doc.subdocs.forEach(protectClientIds);
}

function replaceInheritedClientId(doc: Y.Doc): void {
  for (let parent = findParent(doc); parent; parent = findParent(parent)) {
    if (parent.clientID === doc.clientID) {
      replacedClientIds.set(doc, doc.clientID);
      doc.clientID = uint32();
    }
  }
}

/**
 * Yjs also assigns the parent's `clientID` when it inserts `doc`, without any event of `doc`. Ignoring
 * that assignment keeps the id that its awareness and editor bindings already use.
 */
function keepClientIdOnInsertion(doc: Y.Doc): void {
  let { clientID } = doc;
  Object.defineProperty(doc, "clientID", {
    get: () => clientID,
    set: (value: number) => {
      if (value !== findParent(doc)?.clientID) {
        clientID = value;
      }
    },
  });
}

/** Editor bindings recognize the local cursor by the document's `clientID`. */
export function updateAwarenessClientId(awareness: Awareness): void {
  if (awareness.clientID === replacedClientIds.get(awareness.doc)) {
    const state = awareness.getLocalState();
    awareness.setLocalState(null);
    awareness.clientID = awareness.doc.clientID;
    awareness.setLocalState(state);
  }
}

function findParent(doc: Y.Doc): Y.Doc | null | undefined {
  return (doc._item?.parent as Y.AbstractType<unknown> | undefined)?.doc;
}
