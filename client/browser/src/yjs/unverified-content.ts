import * as decoding from "lib0/decoding";
import * as encoding from "lib0/encoding";
import * as Y from "yjs";
import {
  addRange,
  createEmptyContent,
  getContentRanges,
  includesRanges,
  intersectRanges,
  subtractContent,
  subtractRanges,
  type ContentRanges,
  type RangeSet,
} from "./content-ranges.js";
import type { LogBinding } from "./context.js";
import { encodeStructs } from "./split-update.js";
import type { StoredDocument } from "./stored-document.js";
import { listStructs, type Struct } from "./struct-comparison.js";

const collectNothing = () => false;

const contentByBinding = new WeakMap<LogBinding, UnverifiedContent>();

/** Like `binding`, the result outlasts the document's provider. */
export function getUnverifiedContent(binding: LogBinding): UnverifiedContent {
  const content = contentByBinding.get(binding) ?? new UnverifiedContent();
  contentByBinding.set(binding, content);
  return content;
}

/**
 * The changes that a document has from an editor's snapshot, and that no trusted read has shown yet. The
 * log has them already, or they are wrong, so only insertions that another change depends on are
 * appended. See journal/yjs-unverified-deletions.md and journal/yjs-unverified-insertions.md.
 */
export class UnverifiedContent {
  ranges = createEmptyContent();
  /** The position of a snapshot with changes that are in no entry, which is yet to be replaced. */
  wrongSnapshotEntryNumber?: number;
  /** Whether a snapshot had other content under ids of the log, which no later entry corrects. */
  hasOtherValues = false;

  /** The unsaved restored updates with content that the document lacks. They must be appended first. */
  collectedUpdates: Uint8Array[] = [];
  /** Increases when a checkpoint's content or `unverifiedContent` becomes outdated. */
  revision = 0;
  private error?: Error;
  /** The part of `ranges.deletions` that is in no snapshot, but may follow from the rest of `ranges`. */
  private derivedDeletions = Y.createDeleteSet();

  /** Returns the error of {@link recordError}, unless the log has received all of the content since. */
  getError(): Error | undefined {
    return this.isEmpty() ? undefined : this.error;
  }

  /** Records that a trusted read lacks the content. */
  recordError(error: Error): void {
    this.error = error;
  }

  isEmpty(): boolean {
    const { insertions, deletions } = this.ranges;
    return (
      !this.hasOtherValues &&
      insertions.clients.size + deletions.clients.size === 0
    );
  }

  /** Must precede the application of `ranges` to `doc`, whose earlier changes may be unsaved edits. */
  addRanges(ranges: ContentRanges, doc: Y.Doc): void {
    const added = subtractContent(ranges, getContentRanges(doc));
    this.error = this.getError();
    this.revision++;
    this.ranges = {
      insertions: Y.mergeDeleteSets([this.ranges.insertions, added.insertions]),
      deletions: Y.mergeDeleteSets([this.ranges.deletions, added.deletions]),
    };
  }

  /**
   * Runs `applyUpdates` in a remote transaction, and adds what that deletes beyond `editedRanges`. Unverified
   * changes may delete unsaved edits, whose content the sender still needs, and values that lose a conflict.
   */
  runTransaction(
    doc: Y.Doc,
    origin: unknown,
    applyUpdates: () => void,
    editedRanges: RangeSet = Y.createDeleteSet(),
  ): void {
    if (this.isEmpty()) {
      return Y.transact(doc, applyUpdates, origin, /* local= */ false);
    }
    // Deletions that have waited for their content may be unsaved edits.
    const hadPendingDeletions = doc.store.pendingDs !== null;
    const applyAndTrack = ({ deleteSet, beforeState }: Y.Transaction) => {
      applyUpdates();
      if (!hadPendingDeletions) {
        const deleted = [deleteSet, getCollectedRanges(doc, beforeState)];
        this.addDeletions(
          subtractRanges(Y.mergeDeleteSets(deleted), editedRanges),
        );
      }
    };
    const { gcFilter } = doc;
    doc.gcFilter = collectNothing;
    try {
      Y.transact(doc, applyAndTrack, origin, /* local= */ false);
    } finally {
      doc.gcFilter = doc.gcFilter === collectNothing ? gcFilter : doc.gcFilter;
    }
  }

  /** Must follow the application of a restored `update`. Yjs drops an insertion into a collected parent. */
  retainIfCollected(
    update: Uint8Array,
    { store }: Y.Doc,
    editedRanges: RangeSet,
  ): void {
    const isCollected = (struct: Struct) =>
      struct instanceof Y.Item &&
      struct.id.clock < Y.getState(store, struct.id.client) &&
      (Y.getItem(store, struct.id) as unknown) instanceof Y.GC;
    const collected = this.isEmpty()
      ? []
      : Y.decodeUpdate(update).structs.filter(isCollected);
    if (collected.length > 0) {
      this.collectedUpdates.push(update);
      this.addDeletions(
        subtractRanges(getStructRanges(collected), editedRanges),
      );
    }
  }

  private addDeletions(ranges: RangeSet): void {
    const added = subtractRanges(ranges, this.ranges.deletions);
    this.derivedDeletions = Y.mergeDeleteSets([this.derivedDeletions, added]);
    this.ranges.deletions = Y.mergeDeleteSets([this.ranges.deletions, added]);
  }

  /**
   * Once no change of a snapshot is left, the derived deletions follow from entries and edits alone, even if
   * the log has not received those edits yet. See journal/yjs-false-wrong-snapshot.md.
   */
  removeRanges(verified: ContentRanges): void {
    this.ranges = subtractContent(this.ranges, verified);
    if (
      !this.hasOtherValues &&
      this.ranges.insertions.clients.size === 0 &&
      includesRanges(this.derivedDeletions, this.ranges.deletions)
    ) {
      this.ranges = createEmptyContent();
      this.derivedDeletions = Y.createDeleteSet();
    }
  }

  /** Makes the insertion of `item` count as an edit. Returns whether it was unverified. */
  removeInsertion({ id }: Y.Item): boolean {
    if (!Y.isDeleted(this.ranges.insertions, id)) {
      return false;
    }
    const removed = createEmptyContent();
    addRange(removed.insertions, id.client, id.clock, 1);
    this.removeRanges(removed);
    this.revision++;
    return true;
  }

  /** Removes the changes of `update` beyond `unverified`, which may be unsaved edits. Returns whether it had any. */
  removeEdits(update: Uint8Array, unverified: ContentRanges): boolean {
    const found = this.findInUpdate(update);
    const edits =
      found && subtractContent(decodeContentRanges(found), unverified);
    if (
      !edits ||
      edits.insertions.clients.size + edits.deletions.clients.size === 0
    ) {
      return false;
    }
    this.removeRanges(edits);
    return true;
  }

  /** Encodes the ranges that `update` has, if there are any. */
  findInUpdate(update: Uint8Array): Uint8Array | undefined {
    if (this.isEmpty()) {
      return undefined;
    }
    const { structs, ds } = Y.decodeUpdate(update);
    const found = [
      intersectRanges(getStructRanges(structs), this.ranges.insertions),
      intersectRanges(ds, this.ranges.deletions),
    ];
    return found.some(({ clients }) => clients.size > 0)
      ? encoding.encode((encoder) =>
          found.forEach((ranges) =>
            encoding.writeVarUint8Array(encoder, encodeStructs([], ranges)),
          ),
        )
      : undefined;
  }

  /** Returns the changes that must not be appended to `stored`. Must follow {@link adoptDependencies}. */
  getOmittedRanges(stored: StoredDocument): ContentRanges {
    const clients = [...this.ranges.insertions.clients].filter(
      ([client, ranges]) =>
        ranges.some(({ clock, len }) => clock + len > stored.getClock(client)),
    );
    return {
      insertions: { clients: new Map(clients) },
      deletions: this.ranges.deletions,
    };
  }

  /**
   * Removes the insertions that `stored` lacks, and that a change of `doc` depends on: without them, that
   * change would stay hidden. Returns whether there were any. Yjs integrates the insertions of a client in
   * order, so it treats them as one.
   */
  adoptDependencies(doc: Y.Doc, stored: StoredDocument): boolean {
    if (this.getOmittedRanges(stored).insertions.clients.size === 0) {
      return false;
    }
    const surplus = subtractContent(this.ranges, stored.getRanges()).insertions;
    const { structs, ds } = Y.decodeUpdate(stored.encodeDifference(doc));
    const edits = [
      subtractRanges(getStructRanges(structs), surplus),
      intersectRanges(subtractRanges(ds, this.ranges.deletions), surplus),
    ];
    const requiredClients = new Set(
      edits.flatMap(({ clients }) => [...clients.keys()]),
    );
    const referencedClients = new Map<number, Set<number>>();
    for (const struct of structs) {
      const referenced = referencedClients.get(struct.id.client) ?? new Set();
      referencedClients.set(struct.id.client, referenced);
      listReferences(struct)
        .filter(({ client, clock }) => clock >= stored.getClock(client))
        .forEach(({ client }) => referenced.add(client));
    }
    // The iteration includes the clients that it adds.
    for (const client of requiredClients) {
      referencedClients.get(client)?.forEach((id) => requiredClients.add(id));
    }
    return [...requiredClients]
      .map((client) => this.ranges.insertions.clients.delete(client))
      .some(Boolean);
  }
}

/** Returns the structs since `state` that Yjs has dropped, because their parent or a neighbor is collected. */
function getCollectedRanges(doc: Y.Doc, state: Map<number, number>): RangeSet {
  return getStructRanges(
    [...doc.store.clients.keys()]
      .flatMap((client) =>
        listStructs(doc, client, state.get(client) ?? 0, Infinity),
      )
      .filter((struct) => struct instanceof Y.GC),
  );
}

function listReferences(struct: Struct): Y.ID[] {
  return struct instanceof Y.Item
    ? [struct.origin, struct.rightOrigin, struct.parent].filter(
        (reference) => reference instanceof Y.ID,
      )
    : [];
}

function getStructRanges(structs: Struct[]): RangeSet {
  const ranges = Y.createDeleteSet();
  structs
    .filter((struct) => !(struct instanceof Y.Skip))
    .forEach(({ id, length }) => addRange(ranges, id.client, id.clock, length));
  return Y.mergeDeleteSets([ranges]);
}

/** Decodes the result of {@link UnverifiedContent.findInUpdate}. */
export function decodeContentRanges(encoded: Uint8Array): ContentRanges {
  const decoder = decoding.createDecoder(encoded);
  const readRanges = () =>
    Y.decodeUpdate(decoding.readVarUint8Array(decoder)).ds;
  return { insertions: readRanges(), deletions: readRanges() };
}

/** Omits `deletions`, and all insertions of each client in `insertions`. */
export function omitContent(
  update: Uint8Array,
  { insertions, deletions }: ContentRanges,
): Uint8Array {
  if (insertions.clients.size + deletions.clients.size === 0) {
    return update;
  }
  const { structs, ds } = Y.decodeUpdate(update);
  return encodeStructs(
    structs.filter(({ id }) => !insertions.clients.has(id.client)),
    subtractRanges(ds, deletions),
  );
}
