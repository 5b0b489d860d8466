import { uint32 } from "lib0/random";
import type { Awareness } from "y-protocols/awareness";
import type * as Y from "yjs";

/**
 * Yjs gives every instance of a subdocument its parent's `clientID`. A second instance that is edited
 * before it has loaded would reuse the ids of the first one's edits.
 */
export function replaceInheritedClientId(doc: Y.Doc): void {
  for (let parent = findParent(doc); parent; parent = findParent(parent)) {
    if (parent.clientID === doc.clientID) {
      doc.clientID = uint32();
    }
  }
}

/**
 * Yjs also assigns the parent's `clientID` when it inserts `doc`, without any event of `doc`. Ignoring
 * that assignment keeps the id that its awareness and editor bindings already use.
 */
export function keepClientIdOnInsertion(doc: Y.Doc): void {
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
export function updateAwarenessClientId(
  awareness: Awareness,
  previousClientId: number,
): void {
  if (
    awareness.clientID === previousClientId &&
    awareness.doc.clientID !== previousClientId
  ) {
    const state = awareness.getLocalState();
    awareness.setLocalState(null);
    awareness.clientID = awareness.doc.clientID;
    awareness.setLocalState(state);
  }
}

function findParent(doc: Y.Doc): Y.Doc | null | undefined {
  return (doc._item?.parent as Y.AbstractType<unknown> | undefined)?.doc;
}
