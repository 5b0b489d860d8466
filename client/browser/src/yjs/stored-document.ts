import * as Y from "yjs";
import { toError } from "../errors.js";
import type { Entry, Page, SnapshotInfo } from "../types.js";
import { moveBaseSnapshotFirst } from "./base-snapshot.js";
import {
  getContentRanges,
  includesContent,
  includesRanges,
  subtractContent,
  subtractRanges,
  type ContentRanges,
  type RangeSet,
} from "./content-ranges.js";
import {
  decodeEntry,
  decodeSnapshotRange,
  isSnapshotEntry,
} from "./entry-format.js";
import { encodeDocument, type DocumentState } from "./snapshot-format.js";
import {
  contradictsStruct,
  listStructs,
  type Struct,
} from "./struct-comparison.js";
import {
  applyUpdates,
  groupUpdates,
  type StepRunner,
  type UpdateItem,
} from "./update-application.js";

/** What the log is known to hold: the content of its entries below `nextEntryNumber`, without any local edit. */
export class StoredDocument {
  nextEntryNumber = 1;
  /** The position before `nextEntryNumber`, once a page has arrived. */
  cursor = "";
  /** The entries from this one on have all of the content. A trim may remove only those below it. */
  baseEntryNumber?: number;
  private firstEntryNumber?: number;
  /** Describes the first entry that is not a sequence of Yjs updates. */
  formatError?: Error;
  private readonly doc = new Y.Doc();
  private hasDeletedContent = true;
  private snapshotHasGap = false;

  /** The application may change `gcOptions` at any time. */
  constructor(private readonly gcOptions: Pick<Y.Doc, "gc" | "gcFilter">) {}

  /** Starts an empty document from a snapshot, or throws and leaves it unusable. */
  applyState(
    { update, hasDeletedContent, isVersion1 }: DocumentState,
    { entryNumber }: SnapshotInfo,
  ): void {
    this.hasDeletedContent = hasDeletedContent;
    const applyUpdate = isVersion1 ? Y.applyUpdate : Y.applyUpdateV2;
    this.runTransaction(() => applyUpdate(this.doc, copyUpdate(update)));
    this.snapshotHasGap = this.hasPendingUpdates();
    this.nextEntryNumber =
      this.firstEntryNumber =
      this.baseEntryNumber =
        entryNumber + 1;
  }

  /** The update includes those that still wait for a predecessor. */
  getState(): DocumentState {
    const { doc, hasDeletedContent } = this;
    return { ...encodeDocument(doc), hasDeletedContent };
  }

  hasPendingUpdates(): boolean {
    const { pendingStructs, pendingDs } = this.doc.store;
    return pendingStructs !== null || pendingDs !== null;
  }

  /** Whether an update waits for its predecessor, although none of the snapshot did. */
  hasNewGap(): boolean {
    return !this.snapshotHasGap && this.hasPendingUpdates();
  }

  getRanges(): ContentRanges {
    return getContentRanges(this.doc);
  }

  getClock(client: number): number {
    return Y.getState(this.doc.store, client);
  }

  /** Returns the updates of the valid entries, in the order in which to apply them. */
  applyPage(
    page: Pick<Page, "entries" | "nextEntryNumber" | "cursor"> & Partial<Page>,
    onError: (error: Error) => void,
  ): Uint8Array[] {
    this.nextEntryNumber = page.nextEntryNumber;
    this.cursor = page.cursor;
    const entries =
      this.firstEntryNumber === undefined
        ? moveBaseSnapshotFirst(page.entries)
        : page.entries;
    this.firstEntryNumber ??= page.entries[0]?.number;
    this.baseEntryNumber ??= this.firstEntryNumber;
    const invalidEntries = new Set<Entry>();
    const runIfValid = <T>(entry: Entry, action: () => T): T | undefined => {
      try {
        return invalidEntries.has(entry) ? undefined : action();
      } catch (cause) {
        const error = new Error(
          `entryNumber=${entry.number} is not a Yjs update: ${toError(cause).message}`,
        );
        invalidEntries.add(entry);
        this.formatError ??= error;
        onError(error);
        return undefined;
      }
    };
    const updates = entries.flatMap(
      (entry) =>
        runIfValid(entry, () =>
          decodeEntry(entry.data).map((update) => ({ entry, update })),
        ) ?? [],
    );
    this.applyInGroups(
      updates.map(({ entry, update }) => ({
        entry,
        update: copyUpdate(update),
      })),
      ({ entry }, step) => runIfValid(entry, step),
    );
    for (const entry of entries.filter(({ data }) => isSnapshotEntry(data))) {
      runIfValid(entry, () => {
        this.baseEntryNumber &&= advanceBase(this.baseEntryNumber, entry.data);
      });
    }
    return updates
      .filter(({ entry }) => !invalidEntries.has(entry))
      .map(({ update }) => update);
  }

  private applyInGroups<T extends UpdateItem>(
    updates: T[],
    runStep?: StepRunner<T>,
  ): void {
    for (const group of groupUpdates(updates)) {
      this.runTransaction(() => applyUpdates(this.doc, group, runStep));
    }
  }

  /** Yjs deletes redundant format marks after a remote transaction, and `applyUpdate` makes it one. */
  private runTransaction(action: () => void): void {
    this.doc.gc = this.gcOptions.gc;
    this.doc.gcFilter = this.gcOptions.gcFilter;
    this.hasDeletedContent &&= !this.doc.gc;
    this.doc.transact((transaction) => {
      action();
      transaction.local = true;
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
  hasDeletions(deletions: Y.Snapshot["ds"]): boolean {
    return includesRanges(this.getRanges().deletions, deletions);
  }

  /**
   * Returns whether a document that is built from updates with the `listed` ranges would have
   * `earlierRanges`, which are this one's at an earlier time, and nothing that this one lacks. False
   * proves no difference, since Yjs also deletes what a concurrent edit inserts into a deleted parent.
   */
  matchesRanges(listed: ContentRanges, earlierRanges: ContentRanges): boolean {
    return (
      !this.snapshotHasGap &&
      !this.hasPendingUpdates() &&
      includesContent(this.getRanges(), listed) &&
      includesRanges(listed.insertions, earlierRanges.insertions) &&
      this.hasOnlyReplacedValues(
        subtractRanges(earlierRanges.deletions, listed.deletions),
      )
    );
  }

  /** Yjs deletes each value of a key but the last, also if no update lists that deletion. */
  private hasOnlyReplacedValues(ranges: RangeSet): boolean {
    return [...ranges.clients].every(([client, clientRanges]) =>
      clientRanges.every(({ clock, len }) =>
        listStructs(this.doc, client, clock, clock + len).every(
          (struct) =>
            struct instanceof Y.Item &&
            struct.parentSub !== null &&
            struct.right !== null,
        ),
      ),
    );
  }

  /** Returns whether this document has another position or value for an id of the `decoded` struct. */
  contradictsStruct(decoded: Struct): boolean {
    return contradictsStruct(this.doc, decoded);
  }

  /** Includes the structs that wait for a predecessor. Takes time in proportion to the size of `other`. */
  contradictsDocument(other: StoredDocument): boolean {
    const { structs } = Y.decodeUpdate(Y.encodeStateAsUpdate(other.doc));
    const pending = this.doc.store.pendingStructs?.update;
    return (
      structs.some((struct) => this.contradictsStruct(struct)) ||
      (pending !== undefined &&
        Y.decodeUpdateV2(pending).structs.some((struct) =>
          other.contradictsStruct(struct),
        ))
    );
  }

  /** Includes the updates of `local` that wait for a predecessor. */
  hasDocument(local: Y.Doc, ignored: ContentRanges): boolean {
    return includesContent(
      this.getRanges(),
      subtractContent(getContentRanges(local), ignored),
    );
  }

  /** Returns an update with what `local` has and the log lacks, if there is anything. */
  findMissingUpdate(
    local: Y.Doc,
    ignored: ContentRanges,
  ): Uint8Array | undefined {
    return this.hasDocument(local, ignored)
      ? undefined
      : this.encodeDifference(local);
  }

  /** Returns an update with the insertions of `local` that the log lacks, and with all of its deletions. */
  encodeDifference(local: Y.Doc): Uint8Array {
    return Y.encodeStateAsUpdate(local, Y.encodeStateVector(this.doc));
  }

  omitStoredInsertions(update: Uint8Array): Uint8Array {
    return Y.diffUpdate(update, Y.encodeStateVector(this.doc));
  }

  /** Returns whether the log would have all of `local` after the append of `updates`. */
  isCompletedBy(
    updates: UpdateItem[],
    local: Y.Doc,
    ignored: ContentRanges,
  ): boolean {
    const copy = new StoredDocument(this.gcOptions);
    copy.applyInGroups([
      { update: Y.encodeStateAsUpdate(this.doc) },
      ...updates,
    ]);
    return copy.hasDocument(local, ignored);
  }

  private hasClock(client: number, clock: number): boolean {
    return clock <= this.getClock(client);
  }
}

/**
 * Yjs keeps some binary values as views of their update. The application's document applies the same
 * update, so a write into such a value would otherwise reach the next snapshot.
 */
function copyUpdate(update: Uint8Array): Uint8Array {
  return new Uint8Array(update); // The `slice` of a Node.js `Buffer` is a view.
}

/** A snapshot does not replace entries that were deleted before its author read the log. */
function advanceBase(baseEntryNumber: number, snapshot: Uint8Array): number {
  const { firstEntryNumber, nextEntryNumber } = decodeSnapshotRange(snapshot);
  return firstEntryNumber <= baseEntryNumber
    ? Math.max(baseEntryNumber, nextEntryNumber)
    : baseEntryNumber;
}
