import * as Y from "yjs";

/** Yjs merges the adjacent items of one transaction in quadratic time and memory. */
const MAX_UPDATES_PER_TRANSACTION = 1000;

/** Returns consecutive groups of `updates`, of which each fits one transaction. */
export function groupUpdates<T>(updates: T[]): T[][] {
  const size = MAX_UPDATES_PER_TRANSACTION;
  return Array.from({ length: Math.ceil(updates.length / size) }, (_, index) =>
    updates.slice(index * size, (index + 1) * size),
  );
}

/** Skips known insertions, for each of which Yjs would split and copy the item that contains it. */
export function applyUpdate(doc: Y.Doc, update: Uint8Array): void {
  const { to } = Y.parseUpdateMeta(update);
  const known = [...to].every(
    ([client, clock]) => clock <= Y.getState(doc.store, client),
  );
  Y.applyUpdate(
    doc,
    known ? Y.diffUpdate(update, Y.encodeStateVector(to)) : update,
  );
}
