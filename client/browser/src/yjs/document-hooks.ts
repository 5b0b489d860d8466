import type * as Y from "yjs";

/**
 * After a remote transaction, Yjs deletes the format marks that are redundant in that state. An update
 * that arrives later may put text between them, which would lose its format. Kept marks cost only space.
 */
export function disableFormattingCleanup(doc: Y.Doc): void {
  doc.on("afterTransaction", (transaction) => {
    transaction._needFormattingCleanup = false;
  });
}

/** For each document, the first exception of a listener during its running transactions. */
const deferredExceptions = new WeakMap<Y.Doc, unknown>();

/**
 * If a listener throws during a transaction's cleanup, Yjs never completes that or any later one, and
 * emits no more updates. This runs every listener, and throws once the transactions have ended.
 * `getParent` is needed because Yjs destroys a removed subdocument during its parent's cleanup.
 */
export function deferListenerExceptions(
  doc: Y.Doc,
  getParent: () => Y.Doc | undefined,
): void {
  doc.emit = (name, parameters) => {
    const owner = doc.isDestroyed ? (getParent() ?? doc) : doc;
    for (const listener of [...(doc._observers.get(name) ?? [])]) {
      try {
        (listener as (...values: unknown[]) => void)(...parameters);
      } catch (exception) {
        if (!deferredExceptions.has(owner)) {
          deferredExceptions.set(owner, exception);
        }
      }
    }
    if (
      owner._transactionCleanups.length === 0 &&
      deferredExceptions.has(owner)
    ) {
      const exception = deferredExceptions.get(owner);
      deferredExceptions.delete(owner);
      throw exception;
    }
  };
}
