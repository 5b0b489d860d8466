import * as Y from "yjs";
import { toError } from "../errors.js";
import type { Page } from "../types.js";
import {
  decodeEntry,
  decodeSnapshotRange,
  encodeSnapshotEntry,
  isSnapshotEntry,
} from "./entry-format.js";

/** The content of a log's entries below `nextEntryNumber`, without any local edit. */
export class StoredDocument {
  nextEntryNumber = 1;
  /** The entries from this one on have all of the content. A trim may remove only those below it. */
  baseEntryNumber?: number;
  private firstEntryNumber?: number;
  /** Describes the first entry that is not a sequence of Yjs updates. */
  formatError?: Error;
  private readonly doc: Y.Doc;

  constructor({ gc, gcFilter }: Y.Doc) {
    this.doc = new Y.Doc({ gc, gcFilter });
  }

  /** Returns the updates of the valid entries. */
  applyPage(page: Page, onError: (error: Error) => void): Uint8Array[] {
    this.nextEntryNumber = page.nextEntryNumber;
    return this.runWithoutCleanup(() =>
      page.entries.flatMap(({ number, data }) => {
        this.firstEntryNumber ??= number;
        this.baseEntryNumber ??= number;
        try {
          const updates = decodeEntry(data);
          updates.forEach((update) => Y.applyUpdate(this.doc, update));
          if (isSnapshotEntry(data)) {
            this.baseEntryNumber = advanceBase(this.baseEntryNumber, data);
          }
          return updates;
        } catch (cause) {
          const error = new Error(
            `entryNumber=${number} is not a Yjs update: ${toError(cause).message}`,
          );
          this.formatError ??= error;
          onError(error);
          return [];
        }
      }),
    );
  }

  /** Yjs deletes redundant format marks after a remote transaction, and `applyUpdate` makes it one. */
  private runWithoutCleanup<T>(action: () => T): T {
    return this.doc.transact((transaction) => {
      const result = action();
      transaction.local = true;
      return result;
    });
  }

  /** Returns whether the log has everything that `transaction` of another document has inserted. */
  hasInsertions({ beforeState, afterState }: Y.Transaction): boolean {
    return [...afterState].every(
      ([client, clock]) =>
        clock === beforeState.get(client) || this.hasClock(client, clock),
    );
  }

  /** Takes time in proportion to the document's size. */
  hasDeletions(
    deletions: Y.Snapshot["ds"],
    ignoredDeletions: Y.Snapshot["ds"] = Y.createDeleteSet(),
  ): boolean {
    const stored = Y.mergeDeleteSets([
      Y.snapshot(this.doc).ds,
      ignoredDeletions,
    ]);
    return Y.equalDeleteSets(stored, Y.mergeDeleteSets([stored, deletions]));
  }

  hasDocument(local: Y.Doc, ignoredDeletions?: Y.Snapshot["ds"]): boolean {
    const { sv: clocks, ds: deletions } = Y.snapshot(local);
    return (
      [...clocks].every(([client, clock]) => this.hasClock(client, clock)) &&
      this.hasDeletions(deletions, ignoredDeletions)
    );
  }

  /** Returns an update with what `local` has and the log lacks, if there is anything. */
  findMissingUpdate(local: Y.Doc): Uint8Array | undefined {
    return this.hasDocument(local)
      ? undefined
      : Y.encodeStateAsUpdate(local, Y.encodeStateVector(this.doc));
  }

  /** Returns whether the log would have all of `local` after the append of `updates`. */
  isCompletedBy(updates: Uint8Array[], local: Y.Doc): boolean {
    const copy = new StoredDocument(this.doc);
    copy.runWithoutCleanup(() =>
      [Y.encodeStateAsUpdate(this.doc), ...updates].forEach((update) =>
        Y.applyUpdate(copy.doc, update),
      ),
    );
    return copy.hasDocument(local);
  }

  private hasClock(client: number, clock: number): boolean {
    return clock <= Y.getState(this.doc.store, client);
  }

  /** The entry includes the updates that still wait for a predecessor. */
  encodeSnapshot(): Uint8Array {
    return encodeSnapshotEntry(Y.encodeStateAsUpdate(this.doc), {
      firstEntryNumber: this.firstEntryNumber ?? this.nextEntryNumber,
      nextEntryNumber: this.nextEntryNumber,
    });
  }
}

/** A snapshot does not replace entries that were deleted before its author read the log. */
function advanceBase(baseEntryNumber: number, snapshot: Uint8Array): number {
  const { firstEntryNumber, nextEntryNumber } = decodeSnapshotRange(snapshot);
  return firstEntryNumber <= baseEntryNumber
    ? Math.max(baseEntryNumber, nextEntryNumber)
    : baseEntryNumber;
}
