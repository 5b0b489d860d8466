import * as Y from "yjs";
import {
  getContentRanges,
  subtractRanges,
  type RangeSet,
} from "./content-ranges.js";
import type { LogBinding } from "./context.js";
import { encodeStructs } from "./split-update.js";

const deletionsByBinding = new WeakMap<LogBinding, UnverifiedDeletions>();

/** Like `binding`, the result outlasts the document's provider. */
export function getUnverifiedDeletions(
  binding: LogBinding,
): UnverifiedDeletions {
  const deletions =
    deletionsByBinding.get(binding) ?? new UnverifiedDeletions();
  deletionsByBinding.set(binding, deletions);
  return deletions;
}

/**
 * The deletions that a document has from an editor's snapshot, and that no trusted read has shown yet.
 * They are never appended: the log has them already, or they are wrong. See journal/yjs-unverified-deletions.md.
 */
export class UnverifiedDeletions {
  ranges: RangeSet = Y.createDeleteSet();

  isEmpty(): boolean {
    return this.ranges.clients.size === 0;
  }

  /** Must precede the application of `ranges` to `doc`, whose earlier deletions may be unsaved edits. */
  addRanges(ranges: RangeSet, doc: Y.Doc): void {
    this.ranges = Y.mergeDeleteSets([
      this.ranges,
      subtractRanges(ranges, getContentRanges(doc).deletions),
    ]);
  }

  removeRanges(verified: RangeSet): void {
    this.ranges = subtractRanges(this.ranges, verified);
  }

  /** Returns an update with those that `update` has, if there are any. */
  findInUpdate(update: Uint8Array): Uint8Array | undefined {
    if (this.isEmpty()) {
      return undefined;
    }
    const { ds } = Y.decodeUpdate(update);
    const found = subtractRanges(ds, subtractRanges(ds, this.ranges));
    return found.clients.size > 0 ? encodeStructs([], found) : undefined;
  }
}

export function omitDeletions(
  update: Uint8Array,
  ranges: RangeSet,
): Uint8Array {
  if (ranges.clients.size === 0) {
    return update;
  }
  const { structs, ds } = Y.decodeUpdate(update);
  return encodeStructs(structs, subtractRanges(ds, ranges));
}
