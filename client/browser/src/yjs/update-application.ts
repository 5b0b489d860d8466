import * as Y from "yjs";
import type { DocumentState } from "./snapshot-format.js";

/** Yjs merges the adjacent items of one transaction in quadratic time and memory. */
const MAX_UPDATES_PER_TRANSACTION = 1000;

/** Returns consecutive groups of `updates`, of which each fits one transaction. */
export function groupUpdates<T>(updates: T[]): T[][] {
  const size = MAX_UPDATES_PER_TRANSACTION;
  return Array.from({ length: Math.ceil(updates.length / size) }, (_, index) =>
    updates.slice(index * size, (index + 1) * size),
  );
}

export interface UpdateItem {
  update: Uint8Array;
}

/** Runs the `step` that applies the update of `item`. */
export type StepRunner<T> = (item: T, step: () => void) => void;

/**
 * Yjs encodes all updates that lack a predecessor again for each further one, so those are merged and
 * applied last. The caller must have started a transaction.
 */
export function applyUpdates<T extends UpdateItem>(
  doc: Y.Doc,
  items: T[],
  runStep: StepRunner<T> = (_, step) => step(),
): void {
  const deferredItems: T[] = [];
  for (const item of items) {
    runStep(item, () => {
      if (mayLackPredecessor(doc, item.update)) {
        Y.decodeUpdate(item.update); // An invalid update must throw in its own step.
        deferredItems.push(item);
      } else {
        applyUpdate(doc, item.update);
      }
    });
  }
  const lastItem = deferredItems.at(-1);
  if (lastItem) {
    runStep(lastItem, () =>
      applyUpdate(
        doc,
        mergePairwise(deferredItems.map(({ update }) => update)),
      ),
    );
  }
}

function mayLackPredecessor({ store }: Y.Doc, update: Uint8Array): boolean {
  if (!store.pendingStructs && !store.pendingDs) {
    return false;
  }
  const { from } = Y.parseUpdateMeta(update);
  return (
    from.size === 0 ||
    [...from].some(([client, clock]) => clock > Y.getState(store, client))
  );
}

/** `Y.mergeUpdates` sorts all of its inputs again for each one that it consumes. */
function mergePairwise(updates: Uint8Array[]): Uint8Array {
  const middle = updates.length >> 1;
  return Y.mergeUpdates(
    updates.length <= 2
      ? updates
      : [updates.slice(0, middle), updates.slice(middle)].map(mergePairwise),
  );
}

/** Gives each binary value a buffer of its own, as the decoder of version 1 does. */
class CopyingDecoder extends Y.UpdateDecoderV2 {
  override readBuf(): Uint8Array {
    return new Uint8Array(super.readBuf());
  }
}

/** Like {@link applyUpdate}, for a snapshot. */
export function applyState(
  doc: Y.Doc,
  { update, isVersion1 }: DocumentState,
): void {
  if (isVersion1) {
    return Y.applyUpdate(doc, Y.diffUpdate(update, Y.encodeStateVector(doc)));
  }
  Y.applyUpdateV2(
    doc,
    doc.store.clients.size === 0
      ? update
      : Y.diffUpdateV2(update, Y.encodeStateVector(doc)),
    /* transactionOrigin= */ undefined,
    CopyingDecoder,
  );
}

/** Skips known insertions, for each of which Yjs would split and copy the item that contains it. */
function applyUpdate(doc: Y.Doc, update: Uint8Array): void {
  const { to } = Y.parseUpdateMeta(update);
  const known =
    to.size > 0 &&
    [...to].every(([client, clock]) => clock <= Y.getState(doc.store, client));
  Y.applyUpdate(
    doc,
    known ? Y.diffUpdate(update, Y.encodeStateVector(to)) : update,
  );
}
